# An empty file system stayed full

**Problem.** A test of snapshots left 6.3 MB in the `metadata` pool after it had deleted everything. Real processes showed the same without
snapshots, and in release 0.2.0. On three nodes of 64 MiB, 764 files with an extended attribute of 30 kB each filled that pool. Two minutes after the removal of all
of them, it still had 23 MB, and every write got `ENOSPC`.

**Cause.** The removals journaled too few bytes for a checkpoint, and RocksDB compacts only after four flushes or 8,192 tombstones.
A full pool admits almost no change, so neither followed.

**Fix.** While the `metadata` pool is full, a shard writes a checkpoint every 30 s, however small its journal is. Each one flushes a table,
so the usual compaction follows. In the same test, writes succeeded again within 45 s, and the pool had 2.2 MB.
The simulated test fails without the fix on some seeds, depending on the table count at the removal.

## A pool that is not full

That fix left the rows of an idle shard in a pool with free space, and so also on a single full node. Nothing bounded them below 8,192 rows of 64 KiB.

| Option | Objection |
| --- | --- |
| Checkpoints every 30 s on every idle shard | They upload forever, and a few tombstones may never reach the level of their rows |
| A lower trigger in RocksDB's tombstone collector | It adds compactions to every workload that deletes, and the pool still has the old checkpoint |
| **An idle shard compacts if a third of its entries are tombstones, and writes a checkpoint if that saves a quarter** | Chosen. It rewrites at most two entries per tombstone, and never runs under load |

The limit of 1 GiB keeps the compaction to seconds, because the checkpointer waits for it. In a larger database, 8,192 rows are less than half of the bytes.

**What remains.** A shard keeps up to 128 KiB of journal and of deleted rows, or a quarter of its checkpoint. A few large rows among many small live ones
stay until the usual compaction reaches them.
