# An empty file system stayed full

**Problem.** A test of snapshots left 6.3 MB in the `metadata` pool after it had deleted everything. Real processes showed the same without
snapshots, and in release 0.2.0. On three nodes of 64 MiB, 764 files with an extended attribute of 30 kB each filled that pool. Two minutes after the removal of all
of them, it still had 23 MB, and every write got `ENOSPC`.

**Cause.** The removals journaled too few bytes for a checkpoint, and RocksDB compacts only after four flushes or 8,192 tombstones.
A full pool admits almost no change, so neither followed.

**Fix.** While the `metadata` pool is full, a shard writes a checkpoint every 30 s, however small its journal is. Each one flushes a table,
so the usual compaction follows. In the same test, writes succeeded again within 45 s, and the pool had 2.2 MB.
The simulated test fails without the fix on some seeds, depending on the table count at the removal.

**Not tried.** A manual compaction rewrites a whole shard, and the next checkpoint uploads all of it to nodes that are full. A tombstone ratio for small
tables would add compactions to every workload that deletes.

**What remains.** While the pool is not full, an idle shard keeps the space of deleted rows until later changes cause a compaction. In a database with
several levels, a few tombstones may not reach the level of their rows; that case has no test.
