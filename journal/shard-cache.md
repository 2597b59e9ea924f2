# The shard's cache and write buffer

## Problem

A shard runs on one thread, so a create cannot wait for RocksDB to prove that a name is absent, and a
listing cannot open an iterator. Directories range from 8 to a million entries. Transactions must see
unacknowledged writes, while RocksDB may receive only acknowledged ones.

## Options

Only the chosen designs were built; the others were rejected on reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Knowing that a key is absent | One "complete" flag per partition. A large directory is then all in memory or needs a second, merging read path | One flag per entry: the gap to the next entry is empty. Pages, whole directories and negative lookups are the same case, and eviction is per entry |
| Deleted keys | Tombstones until the next flush. A scan from the head of a queue would skip up to 30 s of them | A key deleted between two empty gaps merges them; the preceding entry inherits its journal offset |
| Feeding RocksDB | Copying the cache's dirty entries at a batch boundary, which blocks the loop and needs separate code on the standby | Keeping the acknowledged batches as bytes and coalescing them in slices. The active server, the standby and replay share it |
| Temporary keys | A put and a tombstone for each | The journal marks a put of a key that is known to be absent, so coalescing drops it with its deletion |
| Unarchived feed records | Holding the checkpoint until they are archived. A feed pool without space would then stop trimming, which frees space | They are one key per batch until released. A checkpoint waits at most 300 ms for the archive |

## Measurements

All on a 32-core machine that other jobs kept at a load average of 45 to 100, so the absolute figures
are pessimistic.

One shard, `bench --case private-directories --size 1 --clients 8 --concurrency 512`, on tmpfs: 7,357
files/s. Creating, reading and deleting 74,009 files took 5.2 transactions, 2.2 KB of journal and 2.8
flushed keys per file, with 11 reads that waited for the disk. In its profile `PartitionCache::Find`
had 15% of the samples, `Write` 5%, coalescing 4%, RocksDB writes 4% and the allocator about 30%.

The tree search missed the CPU cache on each node and again on its key. Storing the key's first 8 bytes
beside the tree links (`partition_cache_benchmark`, ns of CPU per lookup and insertion, three
alternating runs):

| 200,000 entries in | Before | After |
| --- | --- | --- |
| 1 directory | 2,084; 2,298; 2,788 | 1,455; 1,204; 1,286 |
| 512 directories | 1,779; 1,938; 1,879 | 1,335; 947; 925 |

Three later alternating pairs of the cluster benchmark gave 10,687, 9,812 and 7,075 files/s with glibc's
allocator, and 8,835, 10,647 and 10,362 with jemalloc preloaded: too noisy to choose. The goal of 25,000
files/s per shard was not reached.
