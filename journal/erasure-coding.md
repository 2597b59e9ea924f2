# Erasure coding

**Problem.** Three replicas make 3 PB cost 9 PB of disk, although most of it is never written again.

**Design.** Writes stay on three replicas. A shard later replaces a whole segment with a stripe that has an id of its own, so no extent
changes, and snapshots and clones need no code for it. `docs/erasure-coding.md` has the protocol and the current figures. Coding was off by
default until the [independent test](#an-independent-test) had failed to lose or change data.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| The type of a coded group | A second type; a variable member count in `ReplicaGroup` | The second, so that trust, former members, drains and accepted losses are written once. It doubles a group's size in memory, to about 100 bytes |
| How a reader finds the stripe | Listed with the inode; asked for on demand | On demand, below the data cache. A listing would read a usage row for each extent of each `stat`, and the request is needed anyway for cached extents |
| When the usage moves from the inode to a row | At the close; at the attempt | At the attempt, so a file that is deleted within a day pays for one queue row only |
| How many replicas confirm the content | One other; both | Both. Two equal replicas may be copies of a wrong one, and coding destroys the evidence. It costs a fourth read |
| When replicas are released | After the checkpoint; also only with k+2 available members | The second. Otherwise a member that fails between the steps leaves less redundancy than the replicas had |
| Fragments after a forced restore | Trust no member until all nodes have reported; never delete on the map's word | The second. The restored map does not know nodes that were added later, so it cannot wait for them. A holder compares with its successor, and reports referenced fragments that it lacks. Reads can give `EIO` until then |
| When the default applies | In every cluster at level 2; from 10 GiB of file data | The second. The first was tried: an empty cluster of six nodes had 64 coded groups, which reported `groups_degraded` after two losses although they stored nothing, and a cluster that is built node by node retires them for each wider code |
| Parity in `fsck` | All of it; a sample | One 16 KiB range per stripe. All of it would pass through one host. The nodes verify every checksum, which the encoder computed before it checked the parity |

The design also wanted no coded member to be trusted after a forced restore until every node has reported. That gate was not built, because it cannot
be complete: the fragments at risk are those that moved after the backup, often to nodes that the restored map does not know. It would also keep
every stripe untrusted for as long as one node is down. Safety rests on the holders instead, which delete a fragment only once its successor has it.
The cost is that a read gives `EIO` instead of waiting until such a holder has started.

## Speed

Unless stated otherwise, these ran with 18 nodes on one loaded machine and one disk, so only large differences count.

| Change | Before | After |
| --- | --- | --- |
| Cache blocks end at fragment boundaries, and a sequential reader locates segments ahead (measured together) | Coded reads at 80 to 88% of replicated ones | 98% on an idle machine |
| Encoding beside writers at 4 instead of 64 MiB/s per node | p99 of the main job 11 to 181 ms | 13 to 44, and 21 to 72 ms |
| Fragments and confirmations one at a time | | No gain that the noise resolves: 8 to 51, 7 to 150 and 13 to 63 ms |
| A node counts as busy for 5 s instead of 100 ms | | On an idle machine, 1.6 to 2.6 times the p99 without coding; on tmpfs 1.2 to 1.7 |

The first throttle charged each source byte once, but the disks read it four times and wrote it 1.25 times. Bursts of 15 fragments were a
wrong guess at the rest. [Coding beside writers](coding-beside-writers.md) continues from there.

## Tests that proved nothing at first

Each rule was removed in turn. Five tests still passed, and were rewritten:

- The rejoining node had deleted its old fragments before it rejoined.
- The refused write never reached `committed_length`.
- Partitions made the catch-up so slow that it had not tried the stripe. Crashes fail at once.
- A pool that fills by itself clears its flag again, so no fragment was refused.
- A reader that is cut off from the map servers gets the map from storage nodes, so it was not stale.

The simulator's one finding was in its auditor: a catch-up may skip an aborted stripe before any node has deleted it.

## An independent test

A model that had not written the code read it, and then tested real processes on one machine, on tmpfs, with `--delay 0 --min-size 4KiB`.
**It found no lost or changed byte, no failed or hung read and no leaked space** within the guarantee.

In 12 random runs on 6 to 16 nodes, three workers made about 27,000 operations through three mounts: writes, fragmenting overwrites, truncations,
hole punches, renames across shards, deletions, and reads through long-lived descriptors. Each read was compared with a copy in memory. The slowest
operation took 3.0 s. The 210 faults were kills and pauses of nodes, shards and map servers, crashes of all of them, two erased or old disks, also
during a drain, permanent losses, added nodes, and disabling coding. After the replicas were released, each run twice erased two disks and read every file
through a new mount, ran `fsck`, and deleted all files until `raw_bytes` was 0. A 13th run ended early, because its script did not expect the documented refusal of a drain.

Directed runs covered damaged fragments, sources, indexes and containers; full pools, also with a lost node; killed writers whose earlier segments were
coded; growth through all four codes with a paused reader; data of release 0.2.0; plain and forced map restores; and an accepted loss of three disks.

| Find | Cause | Fix |
| --- | --- | --- |
| After two dead nodes of eight were replaced, coding stopped, while `status` showed `ok` and 6+3 | The dead nodes still counted, so the 4+2 groups were retired for a code that eight nodes cannot store | The code must fit without the nodes that no group needs. Not counting them at all was tried first, and stopped coding on five of six nodes |
| After a drain from ten nodes to nine, half of the new stripes were 6+3, which no node was left to repair, while `status` showed 4+2 | A group stayed active if it was exactly as wide as the cluster | It is retired. Wider groups with a spare domain stay, so one lost node in 16 equal racks does not retire 12+3 |

### The second test

Another model tested the default, the pacing and the comparison by headers, again on real processes and tmpfs. It found no lost or changed byte within the guarantee.

| Run | Result |
| --- | --- |
| Default settings, six nodes over 75% full | No policy at 9.9 GiB, and 3+2 at 10.1 GiB. Coding began after 10 minutes and took a minute, with three kills. All bytes were right after two disks were erased |
| 43 faults while a writer kept the encoding paced: kills, `--off`, two erased disks, two damaged sources, partitions, and two erased domains of two nodes each | All files were right, `fsck` ended clean, and all space returned |
| Clones and snapshots of coded files across a forced map restore and seven rollbacks of all six disks | No wrong byte. What was readable afterwards stayed so through deletions, coding and two erased disks. In three of them, shards had lost their checkpoints and stayed down, as documented |
| Six nodes with empty coded groups, drained or lost down to three | The health returned to `ok` |

Beyond the guarantee, one rollback made a file unreadable whose replicas were on the old disks. The first guess was that the shard had released the replicas
of a stripe that no longer existed. The simulator disproved that: with all disks restored after the commit or after its checkpoint, the accepted loss aborts the attempt, and the file stays readable.
It gives the same error only if the release precedes the restore and the shard keeps it, so that the old replicas are deleted as garbage. That stays a documented limit:
the shard would have to keep every released replica that any node reports, for as long as some stripe might turn out to be lost.

Not tested: power loss on real disks, and on real processes, replicas that differ but have valid checksums.
