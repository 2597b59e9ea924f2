# A renamed scratch directory was missing from backups

**Found by** a model that followed the manual. After `mv scratch archive`, the tree stayed empty in every snapshot, and no command showed why.

**Cause.** The exclusion is an attribute of the directory's inode, but the user states it for a path.

**Fix.** A rename of the directory clears the attribute, in the same transaction. An error in this direction costs only space. A rename of an ancestor keeps it, because `groups/a/scratch` is still scratch space as `groups/b/scratch`.
Earlier releases did not record a rename, so the directories that they moved stay excluded until `snapshot exclude --remove`. The changelog says how to recognize them.

**Test.** `RetentionTest.RenameOfTheDirectoryEndsItsExclusion`.
