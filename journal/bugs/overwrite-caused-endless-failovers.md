# One overwrite made a shard fail over without end

**Found by** an independent test of the limits, by a model.

**Symptom.** A file had a million extents and was in a snapshot. After one `pwrite` over all of them, its shard failed over every 10 to 20 s,
together with the other shards of each server. That continued after the writer's death and after a restart.

**Cause.** The commit replaced every extent in one transaction, which ran again after each cache miss and blocked the event loop until the server
was marked down. The client, or the recovery of its stream, repeated it on each successor.

**Rule.** No transaction grows with a size that a user chooses.

**Fix.** `ContentEditor`, through which every write, clone, hole and truncation goes, refuses to change more than 4,096 extents. Such a commit, or one with
more extents of its own, becomes an [incremental commit](../incremental-commits.md). A stuck cluster needs only the new servers, because the repeated request takes that path.

The other loops over extents and undo rows were read for the same mistake:

| Work | Bound of one transaction |
| --- | --- |
| Truncation, hole, deletion of a file | 1,024 extents; the rest is [purged later](large-truncations.md) |
| Clone | 1,024 extents on each side. Beyond that it is a write |
| Compaction; `fallocate` | 1,024; 4,096 extents |
| A page of extents for a client | 262,144 |
| Reading a snapshot; deleting one | 4,096 rows; 256 rows |

**Remains.** The search for a key's last undo row reads one row for each deleted snapshot that awaits its purge. The compactor sorts all extents of one segment at once.

**Tests.** `LargeOverwriteTest`, `LargeRecoveryTest` and `ExtentModelTest.CommitOfAnySizeUsesBoundedTransactions`.
