# An open unlinked file escaped its quota

**Found by** an independent test of quotas, by a model. Such a file wrote 32 MiB below a quota of 8 MiB, after a nested quota or its
directory was removed, or if the quota was set after the unlink.

**Cause.** Setting and removing a quota walk the tree, where the file has no entry. It kept the id of a deleted quota, which has no limit.

**Fix.** After the walk, the authority also assigns each shard's unlinked files. Their inodes record their last directory for that. The
quota of a removed directory is removed in the same way if it has such files, and its nested quotas move to the enclosing one.
A file whose last directory was removed before `quota set` belongs to no tree.

**Test.** `test_unlinked_file_stays_under_the_enclosing_quota`. **Cost.** One request to each shard for each count or removal.

**One false `EDQUOT`.** An independent test of this fix, by a model, found that a removed nested quota counted as a file until its
unlinked files had moved. A create now waits up to 1 s for that. The test is
`test_removed_nested_quota_with_an_open_file_counts_as_no_file`.
