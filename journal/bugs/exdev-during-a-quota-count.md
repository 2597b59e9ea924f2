# Renames and links inside a tree gave `EXDEV` during `quota set`

**Found by** the history checker. The checker was first changed to accept the error; a review by a model found that weaker than before.

**Cause.** A rename or link compared the quota ids of two inodes, of which the count had reached only one.

**Fix.** If the ids differ, the operation reads both directories' ancestors up to the nearest quota, and compares those. A quota's own
directory is assigned first, so that is exact. The count then repeats its pass. A counted inode can now leave the tree in an uncounted
directory, so a repeated pass is followed by an [audit](quota-audit.md). The checker accepts no `EXDEV` again.

**Rejected by reasoning.** Waiting for the count: the kernel holds the file's and the directory's locks meanwhile, possibly for minutes.

**Test.** The first two tests of `test_quota_count.py`. **Cost.** A correct `EXDEV` reads those ancestors, and waits for their shards.
