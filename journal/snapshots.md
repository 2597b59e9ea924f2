# Snapshots on the shards

## Problem

After `rm -rf` on a project, nothing could bring it back. A snapshot had to be one instant of all shards and all open
writers, change no program's behavior, and cost nothing while none exists. docs/snapshot-protocol.md has the result.
The cut and the undo rows were first checked as Spin models. Options without figures were only reasoned about.

## Where the old values are kept

| Option | Why not, or its result |
| --- | --- |
| A RocksDB checkpoint for each snapshot | The journal and the shard's checkpoints would have to carry each one, and 2,000 would pin their files |
| A version in every key | Every read and every listing would pay, also without snapshots, and all stored data would need a conversion |
| **Undo rows, written by a wrapper around `Transaction`** | No service knows of them. Without a cut, a body runs unwrapped: 9 of 7,670 samples of the shards' CPU in the main job (0.12%) |

The first design found a key's undo row by a scan, which always waits for the disk after a cache miss. Each undo row
already has a list row for its deletion, under the newest snapshot that reads it. A point read of that row gives the same
answer, and the list of a new cut is known to be empty.

A first draft searched the lists from the oldest snapshot on. That is wrong for removing an absence marker: a deleted,
unpurged snapshot can have a later row, which the earlier snapshot would then read. The search now finds the last row.

A count of retaining snapshots in each segment's row was dropped for one snapshot id. A deletion passes the segment down
through all earlier snapshots anyway, and the id needs no read when a clone refers to the segment again.

A listing merges live and undo rows. In one transaction, an old snapshot of a directory that has since grown would pin all
later rows in the cache. A request therefore keeps its scan's progress and yields every 4,096 rows. The time is still
proportional to the skipped rows, and a retry of the request starts again.

## The cut

Three things differ from the model.

- **Round 1 names the shard's writer.** A successor that knows no rounds tells a committing client that the mode has ended. If
  a retry of round 1 then reached that successor, its check could overtake that response.
- **A participant delays a prepare during a freeze instead of refusing it,** and the coordinator only forgets its pending
  transactions. Participants ask for the outcome every 2 ms. No waiting request has to be cancelled.
- **The client hides a write until its commit.** Otherwise a second process on that client could read it and act on
  another shard, and the snapshot would have the effect without its cause.

Round 1 first started all of a client's commits at once. The freeze was not the long pause; the shards' queues were.
With 30,000 open files in 10 clients, 4 shards on tmpfs, and a busy host, two runs of five snapshots each:

| Commits in flight for each client and shard | Creation, median | Other clients' renames during it, p99 |
| --- | --- | --- |
| All | 238 and 303 ms | 123 and 119 ms |
| 64 | 275 and 234 ms | 22 and 16 ms |

The cost is that one client with 30,000 files on one shard needs 470 commit latencies. It was not measured.

After a failed attempt, the next waits until all shards have confirmed its deletion. Otherwise one unavailable shard would
put all clients into synchronous commits again and again, and the failed attempts would use up the 2,047 slots.

## What failed in the tests

- A read during a freeze took 1 s in a test. It needed the deferred close of another client's stream, which is a change.
- The first refusals of removals on full nodes ended by themselves, because the shard compacts its journal.
- After all files and snapshots were deleted from six nodes of 16 MiB, one stayed full, although no pool did. The metadata pool
  kept 6.3 MB for ten minutes and `fsck` found no undo row. A checkpoint [has deleted rows](bugs/deleted-rows-on-a-full-pool.md) until the
  database compacts them, also without snapshots.
- One of 970 simulated seeds failed the check of barriers. A replaced server had resumed, and had run a request between
  receiving the map and its deactivation. It never sent that grant, and now runs no transaction at that point.
- Removing the shard's `EIO` for a lost cut failed no test at first, because the client reports an entry without an inode in the same way.
  The test now also enters `.snapshots` in a directory of that shard. All 22 defects of `scripts/check-defects.sh` for snapshots are detected.

## Bounds

| Problem | Tried | Result |
| --- | --- | --- |
| A listing may have to skip millions of later entries | Retries share the scan's progress on the shard | Removed. A client does not retry while its server answers pings, so the test passed without it |
| | A request ends after 8,192 rows, with a cookie from which the client continues | Chosen. The whole listing still reads each row of the directory once; avoiding that needs an index of entries for each snapshot |
| A client renews its lease but never answers round 1 | After 10 s the shard revokes its streams | The timers of revocations evict it, and already stop during faults of the servers. The second attempt succeeds, after about 35 s. A timeout of 3 s would fit the first attempt, but would close the streams of a client that has tens of thousands to commit |

## The cost for the main job

Separate runs differ by more than the limit of 5%, so `scripts/scale.sh snapshots` alternates periods of 4 s within one run. A snapshot costs most in its
first 10 s, while the job deletes the files that it has.

| Run | Without | Creation | Next 8 or 12 s | Deletion | Loss with one a minute |
| --- | --- | --- | --- | --- | --- |
| Two clusters in opposite phases on a busy machine's disk, 32 tasks each: median files/s | 716 | 821 | 706 | 736 | 0.2, 0.8, 1.0, -1.8, 0.1 and 0.9% |
| Its journal bytes per file | 3,298 | 3,628 | 3,654 | 3,890 | |
| Its metadata CPU time per file, us | 863 | 809 | 940 | 926 | |
| 556 files/s on tmpfs: metadata CPU time per file, us | 1,163 | 1,031 | 1,093 | 1,067 | |
| One saturated cluster on an idle machine's disk, five cycles of 24 s: median files/s | 2,992 | 2,312 | 1,827 | 2,496 | **7.8%** by these medians |
| Its range | 1,868 to 5,332 | 2,184 to 5,864 | 1,616 to 3,522 | 2,002 to 5,744 | |

The last run misses the limit, and its periods without a snapshot vary by a factor of three. The drop did not appear in two single clusters on the busy machine, one on
its disk and one on tmpfs, whose rates followed the other load. The suspected cause is not in the shards: retained data makes the nodes extend new container files instead of
overwriting released ones, which is [slower on that disk](storage-tail-latency.md), and which any growing pool does. Two clusters on one disk share that cost, so the first row may understate it.

## Independent test

An independent test, by a model, ran real processes on one machine with checkers of its own.

| Workload | Check | Amount |
| --- | --- | --- |
| Four processes make random calls through three mounts: writes, clones, stores, truncations, holes, links, renames across shards and into excluded trees | Each snapshot equals a state of each model within its creation, and all four at one instant | 6 runs, 167,000 calls, 251 snapshots |
| Appenders and mappings on several mounts, and files with thousands of extents | Each snapshot and copy is a prefix with every acknowledged record and no later one | 2 runs, 28,000 appends, 153 snapshots |
| Seven ways out of an excluded tree, for each pair of shards | The data remains, and the pool keeps exactly those bytes | 2 runs of 112 files |
| 300,000 files created and removed between snapshots | The listings are complete | At most 5.3 s each |

The faults of the first two rows were kills and pauses of servers and mounts, kills of all nodes, erased disks, evictions, an added shard and full pools,
with and without coding and splits. New mounts read the remaining snapshots again after others had been deleted. `fsck` was clean, and the pool ended empty.
Nothing was lost or changed. Power loss was not tested.

It found one leak. `DIR/.snapshots/NAME` applied only the modes from `DIR` down. Once a private home directory was opened, or a directory
was moved out of it, every user could read files that had been removed before. The lookup of `NAME` now checks the ancestors of that time. It stops at the mount's root,
because a mount of a subdirectory often has private ancestors. A bind mount below a private directory gets `EACCES` instead.

A second test, by another model, found no fault on real processes:

| Run | Amount |
| --- | --- |
| The random calls above, with 19 partitions of shards, map servers and nodes during creations and deletions | 2 runs, 71,000 calls, 83 snapshots |
| Listings of a split directory of up to 91,524 entries in five snapshots, one of which was deleted meanwhile | 371 listings, 16 kills and pauses of metadata servers |
| A schedule, with all metadata servers killed at the start of each minute | Five intervals; it kept two, and the manual snapshots |
| Kills, pauses and erased disks when an idle shard wrote a table or a checkpoint after deletions | 6 faults; all rows were right after recovery from the checkpoints |
| [Rollbacks](erasure-coding.md#the-second-test) | A snapshot that only some shards had lost was listed as `damaged`, and gave the right bytes or `EIO` |

A client that renews its lease but never commits was tested only in the simulator.
