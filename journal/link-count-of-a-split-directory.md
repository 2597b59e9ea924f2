# The link count of a split directory was not atomic

**Found by** a model's review of directory splits.

**How it showed.** A directory never had more than one subdirectory, but `stat` counted two.

**Cause.** The client summed partitions that it had read at different times.

**Fix.** Each partition counts its removals of subdirectories, and the client reads all partitions repeatedly. It stops when two
passes agree in both sums. It also stops after three passes without a removal: the count then only rose in steps of 1, so it had
the middle pass's value at some time. Changes of files therefore need two passes, and `mkdir` alone at most three.

Continuous removals could prevent both. From the third pass on, each request therefore delays the removals in its partition, by
2 ms at first and twice as long with each pass. The result does not depend on that delay, so a failover may lose it. A shard ends it
after 5 s. Locking the partitions was rejected: it needs a two-phase commit, which fails on a full pool.

**Tests.** `test_link_count_of_a_split_directory_is_atomic`, which failed before, and
`test_stat_of_a_split_directory_ends_beside_continuous_removals`.

**Cost.** An uncached `stat` of a busy split directory makes at least twice as many calls, and can delay `rmdir` in it.
