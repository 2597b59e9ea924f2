# Erasure coding

**Problem.** Three replicas make 3 PB cost 9 PB of disk, although most of it is never written again.

**Design.** Writes stay on three replicas. A shard later replaces a whole segment with a stripe that has an id of its own, so no extent
changes, and snapshots and clones need no code for it. `docs/erasure-coding.md` has the protocol and the current figures. Coding is off by
default (`kIsCodingEnabledByDefault`) until a fault test by someone who did not write it has failed to lose or change data.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| The type of a coded group | A second type; a variable member count in `ReplicaGroup` | The second, so that trust, former members, drains and accepted losses are written once. It doubles a group's size in memory, to about 100 bytes |
| How a reader finds the stripe | Listed with the inode; asked for on demand | On demand, below the data cache. A listing would read a usage row for each extent of each `stat`, and the request is needed anyway for cached extents |
| When the usage moves from the inode to a row | At the close; at the attempt | At the attempt, so a file that is deleted within a day pays for one queue row only |
| How many replicas confirm the content | One other; both | Both. Two equal replicas may be copies of a wrong one, and coding destroys the evidence. It costs a fourth read |
| When replicas are released | After the checkpoint; also only with k+2 available members | The second. Otherwise a member that fails between the steps leaves less redundancy than the replicas had |
| Fragments after a forced restore | Trust no member until all nodes have reported; never delete on the map's word | The second. The restored map does not know nodes that were added later, so it cannot wait for them. A holder compares with its successor, and reports referenced fragments that it lacks. Reads can give `EIO` until then |
| Parity in `fsck` | All of it; a sample | One 16 KiB range per stripe. All of it would pass through one host. The nodes verify every checksum, which the encoder computed before it checked the parity |

## Speed

Unless stated otherwise, these ran with 18 nodes on one loaded machine and one disk, so only large differences count.

| Change | Before | After |
| --- | --- | --- |
| Cache blocks end at fragment boundaries, and a sequential reader locates segments ahead (measured together) | Coded reads at 80 to 88% of replicated ones | 98% on an idle machine |
| Encoding beside writers at 4 instead of 64 MiB/s per node | p99 of the main job 11 to 181 ms | 13 to 44, and 21 to 72 ms |
| Fragments and confirmations one at a time | | No gain that the noise resolves: 8 to 51, 7 to 150 and 13 to 63 ms |
| A node counts as busy for 5 s instead of 100 ms | | On an idle machine, 1.6 to 2.6 times the p99 without coding; on tmpfs 1.2 to 1.7 |

**The target of 10% on the p99 is missed.** The first throttle charged each source byte once, but the disks read it four times and write it
1.25 times. Bursts of 15 fragments were a wrong guess at the rest. On tmpfs the effect is smaller but present, so it is not only the shared disk.
Not tried: verifying in pieces below 4 MiB and on a worker, and encoding from the bytes that the verification has read.

## Tests that proved nothing at first

Each rule was removed in turn. Five tests still passed, and were rewritten:

- The rejoining node had deleted its old fragments before it rejoined.
- The refused write never reached `committed_length`.
- Partitions made the catch-up so slow that it had not tried the stripe. Crashes fail at once.
- A pool that fills by itself clears its flag again, so no fragment was refused.
- A reader that is cut off from the map servers gets the map from storage nodes, so it was not stale.

The simulator's one finding was in its auditor: a catch-up may skip an aborted stripe before any node has deleted it.
