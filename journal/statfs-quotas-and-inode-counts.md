# `statfs` ignored quotas and had no inode counts

**Problem.** In a directory with a quota of 10 MiB, `df` showed the whole pool, so a tool that checks for space first started a copy
that had to fail. The inode counts were 0, which some installers and monitors read as none free.

**Quotas.** The request names its inode. The root's shard, which is also the quota authority, fetches that inode's quota id, and sums the
shards' usage rows at most once a second for each family of quotas. Without any quota it skips the fetch. A shard that is down counts with its
last reply; if there is none, a call under a quota waits, because any figure would be invented.

**Inode count.** Options:

| Option | Result |
| --- | --- |
| Count the inode table at each takeover | Nothing stored, but reads every inode after each failover |
| RocksDB's estimate of its key count | Covers all tables, and counts overwritten keys |
| A quota on the root | Makes creates near its allowance wait for a round |
| **One row per shard, changed with each create and deletion** | Chosen: exact after a failover or rollback; one more 32-byte value in those commits |

0.2.0 would not update the row, so it exists only from feature level 2 on. The row then holds the range of ids that are not counted yet,
and a background task counts them a page at a time. It lists a page outside its transaction, so it reads each listed inode again, and
repeats the page if a prepared transaction has created an inode in the range meanwhile.

Nothing but a quota limits the inodes. Deriving the free count from the free bytes, as ZFS does, would show 0 on a full data pool, where
creates still work. So it is 2^31, or nine times the used count.

**Tests.** `space_usage_test.cc`, `test_mount_statfs.py`.
