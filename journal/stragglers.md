# Not waiting for a straggler

## Problem

A 64 KiB file is one journal batch and eight appends in sequence, and each waited for the slowest of
three random nodes. Slow disks on 4 of 24 nodes made the main job's p99 six times as long, and brief
stalls of one node in 30 eight times. On 600 nodes, most files also began with a handshake.

## Options

- **Leave:** the earlier design. A file moves to its spare after an append that was 8 ms late, and
  resends after 250 ms.
- **Hedge:** a small record also goes to the spare after about the p95, and the first full copy counts.
- **Place:** shards pool their clients' measurements and avoid slow nodes.
- **Affinity:** a quiet client stays on one group and one spare.

Commit d327363 has the last three, and its parent the first. A temporary build switched each one.

`scripts/scale.sh stragglers` on 32 vCPUs: 556 files/s through 8 mounts, 10 s after 3 s of warm-up, three
alternating runs. The three cases ran at the same time. A normal disk write takes 1 to 2 ms.

| p99, ms | No fault | 4 of 24 disks take 2 to 30 ms | 1 of 30 nodes is always paused |
| --- | --- | --- | --- |
| Leave | 42, 32, 32 | 180, 271, 196 | 267, 263, 264 |
| Hedge | 31, 32, 32 | 46, 46, 61 | 32, 32, 31 |
| Place | 32, 31, 31 | 32, 32, 31 | 258, 261, 260 |
| Both | 31, 32, 31 | 32, 32, 31 | 31, 33, 33 |

The costs are medians of those runs, for no fault, slow disks and stalls. Total bytes varied by 20%
between equal runs, because a few large files dominate them, so the count of appends stands for them.

| | Appends, thousands | CPU per file, ms | Bytes of the emptiest node, relative to the mean |
| --- | --- | --- | --- |
| Leave | 97, 98, 93 | 6.9, 7.4, 6.9 | 0.48, 0.38, 0.38 |
| Hedge | 97, 111, 101 | 6.8, 7.5, 7.1 | 0.47, 0.29, 0.31 |
| Place | 100, 97, 96 | 7.0, 7.2, 7.0 | 0.34, 0.10, 0.14 |
| Both | 98, 96, 100 | 6.8, 6.9, 7.3 | 0.48, 0.10, 0.13 |

`placement_simulation`: 600 nodes, a round trip of 3 ms, 50 clients at 5 files/s for 40 s, in virtual time.
It is deterministic, so there is one run. Slow hosts are a sixth of the nodes, with up to 8 ms more each way.

| p50, p99, ms | No fault | Slow hosts | Stalls | One client's connections, no fault |
| --- | --- | --- | --- | --- |
| Leave | 18, 47 | 20, 115 | 19, 295 | 381 |
| Hedge | 19, 47 | 20, 119 | 19, 62 | 384 |
| Place | 18, 47 | 19, 49 | 19, 277 | 385 |
| Affinity | 13, 41 | 14, 111 | 13, 276 | 8 |
| Hedge and place | 18, 47 | 18, 48 | 19, 59 | 375 |
| All three | 13, 41 | 13, 41 | 13, 44 | 8 |

All three are kept, because each fixes a case that the others do not. Hedging gains nothing against a host
that only triples the latency: the delay plus a second append takes as long. Placement learns of a stall
too late. Affinity's gain in latency is smaller for an old client, which has opened most connections.

## Decisions

- **The delay is twice the p75, not the p95.** One paused node in 30 stalls a tenth of the groups, so the
  p95 would be the stall itself.
- **A hedge needs one fast replica.** Otherwise a descheduled client or an overload would start hedges.
- **Either copy may count.** Recovery used to take a record's last attempt. It now prefers a copy that three
  trusted replicas report, and otherwise rewrites any record with several copies. A sole copy of an acknowledged record
  is the counted one, because every trusted replica reports that. The acknowledged sequence number moved
  to a new field, so the first release would rewrite such records instead of trusting the wrong copy.
- **The losing segment stays open.** A journal alternates between a few segments, and does not use up one
  spare, and a share of an etcd commit, per hedge. Each switch adds an extent to its manifest, so its minimum
  delay doubles with every 256 extents and hedges.
- **A node's measure is its delay after the fastest replica.** That cancels the client's own steal and
  round trip. Heartbeats have only the disk's latency, and publishing it would cost epochs.
- **Slow or not, instead of weights.** A uniform choice among at least two thirds of the nodes cannot herd.
- **The client sends a seed, not a group.** Each shard derives the same candidates, and skips those that it
  knows to be slow or unwritable. It keeps no state per client.

## Resends under overload

128 writers of 1 MB records, on six disks of 30 MB/s:

| Design | Mounts | Bytes appended per replica and byte written | MB/s |
| --- | --- | --- | --- |
| Timeout only | 8 | 1.57, 1.60, 1.56 | 33, 33, 34 |
| A queue of 8 MiB; wait while the node acknowledges the client's other records | 8 | 1.00, 1.00, 1.00 | 48, 49, 49 |
| | 128 | 1.40 (one run) | 37 |
| Also ask the node whether its queue advances | 8 | 1.00 (one run) | 53 |
| | 128 | 1.00 (one run) | 53 |

The second design looked complete with 8 mounts, but a client with one writer has no other records. The
bounded queue did not save it: the two other replicas have written a record by the time it is cancelled.

## Mistakes and limits

- Samples from new connections were first dropped, because of the handshake. New clients then reported only
  stragglers, which made the straggler the median. They now count if the fastest replica was new too.
- A shard does not know a file's size at its creation, so the first two segments of a large file also avoid
  slow nodes. The main job has no larger files, and its slow nodes got a tenth of their share. Only the
  rebalancer bounds that, by copying. A third, random segment per file would cost every create a grant.
- A hedge's losing copy keeps its space for as long as its segment has other data of the file.
- The cost of hedges on a saturated machine is bounded by their budget, but was not measured.
- The thresholds are first choices. No other values were compared.
