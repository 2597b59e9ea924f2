# A quota's file count stayed wrong after a rollback

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After one shard had lost changes, an empty tree had `used_files` 20 of 40. Neither `fsck --repair` nor removing and setting
the quota corrected it. The count could also be too low, so that the tree exceeded its limit.

**Cause.** The parent's shard charges a new directory, and the directory's own shard releases it. If either loses its part, the sum of the
shards' rows is wrong. The rows outlived the quota, and the directory's next quota inherited the error. Bytes are charged and released on
one shard, so they stay exact.

**Fix** (`QuotaAuthority::ResetFileCount`). Once a removal has moved every inode, what remains of the sum is the error. The authority subtracts
it from its own shard's row, in one transaction, so a failover cannot leave a partial correction. The removal always scans the inode
tables first: a count that is too low by the inodes in `/lost+found` looks like 0. Both happen only if the cluster has had a rollback.

**Cost.** In such a cluster, removing a quota reads every inode once or twice.

**`fsck --repair`** (`QuotaAuthority::RecountFiles`). From feature level 2 on, each shard also keeps `stored_file_count`, the inodes of each quota that
it stores. That changes in the same transaction as they do, so no rollback makes it wrong. The authority suspends the allowances, has the shards
apply their decided transactions, and adds the difference of the two sums to its own row. It reads no inode, and the limits stay in force.
These were rejected by reasoning, and not built:

- Charging on the directory's own shard. The parent's allowance would then not bound its `mkdir` calls.
- Comparing the rows with a scan. Concurrent creates and deletions, and prepared transactions, make the difference inexact.
- Removing and setting each quota in `fsck`. An interruption would lose the limits, and a hard link made meanwhile would refuse the quota.

**Test.** `test_quota_after_rollback.py`, and `space_usage_test.cc` for a recount beside creations.
