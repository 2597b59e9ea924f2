# Acknowledging small records at any three of four nodes

## Problem

A 64 KiB file waits nine times for the slowest of three nodes. Between machines, an append took 4.0, 7.5
and 17 ms at p50, p90 and p99 (`tail-latency.md`). Hedging (`stragglers.md`) starts after about 8 ms and
then needs another round trip, so it can hardly shorten that tail. A fourth copy, sent at once, can.

Commit ccb0c1f has a prototype, and the next commit reverts it. `EPOCHFS_VARIANT` selects its features.

## Rules

A group has four members in four failure domains. Replicas still differ only in length.

1. A record is durable once any three members have synced it.
2. One member of a segment may be excluded from further records: the first that fails or lags by 4 MiB,
   or else one chosen by the segment id when a file's segment passes 96 KiB. Bulk data keeps three copies.
3. Recovery fences at least two trusted members, and keeps the second shortest of the reported lengths.
4. It rewrites a tail that fewer than three members report.
5. Catch-up copies from two trusted members, or from all that are not lost if two disks are intact.
6. A member is replaced only while two others are available.
7. A reader takes a segment as deleted after three negative answers.

Any two members include one of any three, so the two survivors of two crashes have every acknowledged
record, and can recover and repair. The counterexamples of `docs/protocol-tests.md` become:

| Rule with three members | With four |
| --- | --- |
| All three acknowledge | Rules 1 and 3: one answer no longer suffices, nor does the shortest of two |
| Admitted appends drain before an epoch is adopted | Unchanged |
| A query names the epoch | Unchanged. Two fenced members leave the writer two syncs at most |
| A start changes the group's version | Unchanged. One of the two sources has the record, or both refuse it |
| A restarted node needs the current map | Unchanged |
| Every restart removes trust | Unchanged |
| Catch-up needs a trusted member | Rule 5. A trusted member may lack acknowledged records |
| Catch-up may use all that are not lost | Rule 5. It needs two intact disks, as many as two failures leave |
| The blocklist check precedes the duplicate check | Unchanged |
| Only current members report a length | Unchanged, with rule 6 |
| Registration ends before recovery | Unchanged |
| Spares are fenced too | Unchanged, at two members each |
| A tail without three copies is rewritten | Rule 4, per record, because lengths differ |
| Only one recovery result commits | Unchanged |
| A cancel ends the stream (both cases) | Unchanged |

`write_quorum_test.cc` in that commit has a test for each changed rule. Of 10 seeds, all fail with one
answer or with the shortest length, and 2 with one catch-up source. The cluster simulation passed 600 seeds.
Its audit of trusted members had to be weakened twice: to members that have just caught up, and then to
segments of earlier versions. That is the design's main loss: no single replica can be checked for completeness.

## Measurements

`shard_simulation` has 600 nodes, a round trip of 3 ms and no CPU cost. A quarter of its files have eight
appends. Its jitter is calibrated to the appends above, but their real cause is unknown, so there are two
models. Each cell has the file p99 in ms for three seeds.

| Case | Neither | Hedging and placement | Quorum | All |
| --- | --- | --- | --- | --- |
| No fault, one seed | 40 | 40 | 38 | |
| Jitter at the storage nodes | 65; 64; 64 | 61; 62; 62 | 44; 44; 44 | 44; 44; 44 |
| Jitter at every process | 64; 64; 64 | 64; 63; 63 | 50; 50; 50 | 50; 50; 51 |
| One node in six is slow | 118; 116; 117 | 41; 41; 41 | 85; 93; 91 | 38; 38; 38 |
| One node in 30 stalls | 293; 327; 288 | 50; 51; 50 | 47; 39; 40 | 39; 39; 39 |
| Messages from storage per file, with jitter at every process | 14.0 | 15.1 | 18.1 | 18.1 |
| The same from metadata servers | 4.3 | 4.6 | 5.0 | 5.1 |
| KiB appended per file | 96 | 104 | 130 | 129 |

The quorum does not replace placement: 13% of the groups have two slow members. For the journal alone,
it lowered a create's p99 from 25.6 to 21.6 ms, and the file p99 to 63; 60; 60.

The main job ran at 300 files/s on one heavily loaded machine, with 24 nodes, 16 mounts and disks of 1 to 2 ms
(`scale.sh stragglers`, case `none`). The two variants ran at the same time.

| | Hedging and placement | All |
| --- | --- | --- |
| File p50, ms | 10.8; 9.0; 10.6 | 9.4; 7.9; 10.0 |
| File p99, ms | 43; 33; 46 | 39; 29; 40 |
| CPU per file, servers and mounts, ms | 8.9; 8.6; 7.8 | 9.6; 10.3; 9.3 |
| Appends, thousands | 108; 107; 107 | 140; 141; 141 |
| MiB appended, which a few large files dominate | 1,742; 1,714; 1,604 | 1,764; 2,176; 1,871 |

Small files and journals take a third more space, which is about 4% for the main job's sizes.

## Decision

Groups keep three members. The quorum is the only option here that removes short jitter, and it lowered
the p99 by 6 to 28%. But it costs 30% more appends and 8 to 20% more CPU time, and packets and CPU time
limit the rate on real machines. Their p99 was already 54 ms at an eighth of the design size, against a
target of 100. It is worth finishing where the latency matters more than the rate. The prototype lacks:

- **Stored clusters.** The member count is a constant, so it cannot read an existing map. Groups need a
  count of their own, which clusters with three failure domains need too.
- **A separate pool for bulk data.** Catch-up and the comparison of members copy what rule 2 excluded, so
  all data grows to four copies after restarts. Quotas and `df` count neither kind exactly.
- **Placement for writes after two failures**, which now takes six failure domains, not five.
- **Health reports, damaged records and the recovery of groups with no intact disk.** Their rules were not
  reviewed for four members. `fsck` ignores damage to a fourth copy.
- **Unit tests.** Those of storage nodes have three nodes, and several of streams count three copies. They fail.
