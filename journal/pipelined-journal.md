# Several journal batches in flight

## Problem

At the design size, a name change took 17 ms and a journal batch 12, where a round trip and a sync take 4 (`where-the-time-goes.md`).
Three earlier attempts to overlap batches had gained nothing (`server-speed.md`, `tail-latency.md`, `commit-latency.md`).

## Timeline

From the counters of the five-minute run of 99140f22. A shard sent 147 batches a second, one after the other, so each took 6.8 ms.

| Step | ms | Source |
| --- | --- | --- |
| The kernel, the mount and the round trip to the shard | About 7 | The rest of a create's 17 |
| Waiting for the batch in progress | 5.4 for a batch's first transaction, and about 3.4 on average | The batch's 12.2, less its own 6.8 |
| The batch, at the slowest of three nodes | 6.8 | Batches a second |
| Of that, inside one node | 1.35 | `storage_append_seconds` |

There is no other serial step. Feed records are in the batch, the standby follows afterwards, checkpoints only change the segment, and a node
writes its commit copy in parallel. About 1% of the batches were hedged.

The guess was that slow storage hosts explain the slow shards. But a shard's latency followed the steal time of **its own host**: 9 to 11 ms at 1%, 12 to 14 at
about 12%, and 15 to 28 at 20% or more. Each host's packets pass through one thread of a software tunnel, which was 65% busy. So each further batch, which is six packets, also has a price.

## Options

`shard_simulation steal` has one shard at 625 files/s and 600 nodes on 75 hosts. Every host pauses for 0.5 to 12 ms at a time, for 3 to 40% of its time.
It charges nothing for packets or CPU time, so it overrates more batches. Each row is one seed. Its baseline has 0.31 batches per file, against 0.24 on real machines.

| Rule for the next batch | Create: mean, p99 (ms) | Batches per file |
| --- | --- | --- |
| After the previous one's acknowledgement | 12.2, 28.1 | 0.31 |
| 2 in flight, half a latency apart | 11.2, 25.3 | 0.47 |
| 3 in flight, a third apart | 10.4, 24.2 | 0.69 |
| 8 in flight, half a latency apart, at least 2 ms | 10.2, 23.1 | 0.57 |
| 8 in flight, a third apart | 10.1, 23.2 | 0.78 |
| 8 in flight, an eighth apart | 9.6, 23.4 | 1.53 |
| **As the fourth, but also 1.5 service times apart, without a timer, and with the choice of groups below** | **10.8, 24.3** | **0.47** |
| For comparison, no storage host pauses: one batch; 8, a third apart | 9.6, 20.9; 8.4, 19.1 | 0.41; 0.93 |

- **Spacing matters more than depth.** A low limit fills during a pause, and the batches then leave in bunches. A high one costs nothing if they are spaced.
- **The interval follows the latency,** so a host that the batches overload gets fewer.
- **A node reports its service time.** If the disk takes the time, a second batch only queues there, which is why the attempts on one machine failed.
  A node of release 0.2.0 reports none, and its whole latency counts instead.

### Choosing groups

The shard already pools its clients' measurements of each node's delay, but the journal used only the verdict "slow or not". With 75 nodes, one for each host, and one seed:

| Change | Create: mean, p99 (ms) |
| --- | --- |
| One batch in flight | 11.5, 25.8 |
| 8 in flight, half a latency apart | 10.6, 24.4 |
| Also take the spare whose nodes have the lowest sum of delays | 10.5, 23.7 |
| Also move there if the current group's sum is 25% and 0.5 ms higher | 10.0, 22.9 |

That compared twice a second. The code does so every 3 s, because a node fills a file with zeros for each journal that arrives. With 600 nodes, each has
an eighth of the samples, and no gain of the moves was shown.

Not built: every batch to two groups, or a fourth replica (`write-quorum.md`), because both add packets where they are scarce. An earlier hedge
needs another round trip, which is longer than the median pause.

## Recovery

No format changed. A stream already acknowledged its writes in order, and recovery already kept only the writes before the first missing one, because batches of 512 KiB
overlapped. A gap needs a change of segment, since a replica takes a segment's records only in order. `ShardFaultTest` now withholds a batch until a checkpoint seals the segment,
and crashes the server once the next batch is durable. Another test fails servers and nodes while batches overlap.

## At the design size

One saturated run of f1a77468, on slower machines than that of 99140f22, so **it shows no gain directly:**

| | 99140f22 | f1a77468 |
| --- | --- | --- |
| Files/s | 19,514 | 15,100 |
| `write`, which uses no journal: p50 (ms) | 6.5 | 8.3 |
| `create`: p50 (ms); as a multiple of `write` | 16.5; 2.5 | 17.4; 2.1 |
| From a batch's first transaction to its acknowledgement (ms) | 12.2 | 12.9 |
| Batches per file | 0.24 | 0.40 |

The multiple fell by 17%, and the simulator predicted 13%. The price is one more packet per file at the shards, of 22. A name change is still
far from two round trips: a TCP handshake alone took 2.9, 9 and 25 ms at p50, p90 and p99 under that load, and a batch waits for the slowest of three.
