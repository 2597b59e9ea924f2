# The reference indexer

## Problem

An indexer must start on a populated file system that keeps changing, survive its own crashes with
exactly-once effects, and apply 80,000 records/s to SQLite.

## Starting without a snapshot

| Option | Outcome |
| --- | --- |
| Walk the tree by path as a client | Rejected without a trial. A directory that moves from the unvisited to the visited part is missed whole, and its rename record does not describe its content. The walk also takes grants and needs the client key |
| A snapshot of each shard at a record number | Rejected without a trial. A shard would have to pin a RocksDB snapshot for hours, and through failovers |
| Scan each shard in inode order, then replay from a record before the scan | Chosen |

Inodes never move between shards, so the inode order misses nothing that exists throughout the scan.
Every record overwrites whole rows, so replaying it over a newer scan converges, and no version
comparison is needed. The scan reuses the two methods of `fsck`, without extents for the consumer
role. It makes one call per inode, 128 at a time: 599,051 inodes took 11.2 s. A bulk method was not
built, because the scan runs once.

## Speed

Changes are merged in memory per row and written in key order, in transactions of at most 50,000 rows
or 200 ms. A backlog of 1,795,404 records (create, write and rename of 599,000 files that all remain)
took 5.8 s in one run, with `synchronous = FULL`, on a machine at a load average of 48. That is four
times the target, so reading and committing were not pipelined further.

## Paths

Storing a path in each row would make a directory rename rewrite its whole subtree. The tables store
entries, and a recursive view derives the paths. While one shard lags, the entries can form a cycle,
on which that view would never end. It therefore follows an entry to a directory only if the
directory's own `parent` agrees.
