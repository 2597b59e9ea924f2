# Coding beside writers

**Problem.** With a backlog of about 30 MiB/s on 18 nodes, the main job's p99 was 1.6 to 2.6 times that without coding. The target is 1.1.
That p99 is about the median of the 64 KiB files, which are nine commits in sequence. So it follows the disk's mean latency, not only its stalls.

**Cause.** The nodes' counters showed that coding moved about eight times its source bytes, in bursts:

| Work per source byte | Before | After | Change |
| --- | --- | --- | --- |
| Reads to confirm and encode | 4.0, in requests of 2 MiB | 1.05, in requests of 256 KiB | The three replicas compare the checksums in their record headers, and only the encoder reads the payload |
| Fragment writes | 1.25, back to back | 1.25, spread over the segment's time | Each read and each fragment waits for its own share, instead of one pause per segment |
| Compaction after the release | 1.1 read and 1.1 written, at full speed | Under 0.1 each meanwhile, and roughly 0.3 a minute after the coding stops | A container that has reached 50% garbage waits while its segments are being coded |

Comparing headers is as strict as before. A payload that differs from its header's checksums is detected damage, and the encoder verifies
every block that it reads. A damaged payload on another holder no longer delays the coding that replaces it. The encoder's reads also bypass the
read cache, where cold data had replaced hot files.

**Keeping up.** 556 files/s of 1 MB are 0.9 MiB/s for each of 600 nodes. A busy node encodes up to 2 MiB/s. Each shard had eight attempts
in flight, so 32 shards could have occupied only 256 of those nodes. The shards together now keep two attempts per node in flight.

## Measurements

`scripts/scale.sh coding /var/tmp main`: 18 nodes on one virtual disk, 32 EPYC vCPUs, and a backlog of 16 MiB segments. One run of the main job
alternates periods of 4 s. The rates are MiB/s during coding, and the latencies are the median p99 of those periods in ms.

| Variant, files/s | Encoded | Read | Compacted | p99 without, with coding | Steal time |
| --- | --- | --- | --- | --- | --- |
| Whole replicas in bursts, 1,000 | 32.5 | 131 | 0 | 59, 160 | 4% |
| Headers and pacing, 1,000 | 32.6 | 69 | 35.6 | 409, 263 | 24% |
| Also postponed compaction, 1,000 | 28.5 | 35 | 2.4 | 298, 527 | 28% |
| The same, 1,000 | 29.5 | 27 | 0.5 | 30.7, 26.0 | 0 |
| The same, 556 | 28.4 | 32 | 0.9 | 16.8, 16.5 | 0 |

The first three rows ran while the host withheld CPU time, so only their byte counts show each change's own gain. The first had one cycle, which
ended before any compaction. In the last two, the postponed compaction fell into some periods without coding, and may have raised the baseline.
The best periods, which had none, were 19.5 against 18.7 ms and 12.6 against 12.9. The script now reports those periods apart, and those without steal time.
On tmpfs, on a machine with twice as many runnable threads as cores, one cycle at 200 files/s gave 8.2 and 10.2 ms.

**Not changed.** While it releases replicas, a shard writes a checkpoint every 10 s instead of 30. A rate that follows the clients' load was not built:
the share of commits that meet a background request depends on that request's duty cycle, and not on the load.

## A baseline without compaction

The first comparisons with pacing showed no cost: 16.8 ms without coding and 16.5 with it at 556 files/s, and 30.7 and 26.0 at 1,000. But their periods without coding had
the compaction that coding had postponed. With those periods separated, an idle Xeon machine gave 11.6 ms without either, 17.0 with coding at 32 MiB/s, and 19.5 with
compaction at 63 MiB/s. So the limit of 10% is missed. The pace is twice what the job needs, and all 18 nodes share one disk; neither was varied.

## A lower rate, and paced compaction

| Change | Before | After |
| --- | --- | --- |
| The compaction of a container with coded segments pauses after each MiB while clients write, until three quarters of the space for file data are occupied | Full speed: 63 MiB/s on 18 nodes, at a higher p99 than coding itself | 0.5 MiB/s per node. Coding leaves about 0.3 bytes to copy for each byte |
| The mean rate of a busy encoder | 1.8 MiB/s with segments of 16 MiB | 1.2 MiB/s, a third above the design load |

Longer pauses alone failed. At 300 ns per byte instead of 200, the simulator's nodes coded 0.86 MiB/s of 1 MiB segments, less than the 0.9 that they must:
shards choose encoders at random, so a node has no segment for a third of the time. A node now regains up to 2 s, at the old pace. It then codes 1.20 MiB/s of those segments, and the time
of its reads and writes counts toward the pauses. The cost is that 3 PB of existing replicas take six months beside the design load instead of two or three.

An experiment that was meant to separate the costs gave no answer. It switched every 2 s between nine variants: paused, without the reads, without the fragment writes,
a slower pace, and writes of 64 KiB, 248 KiB or 1 MiB. The variant without writes left short files, which probably started a scrub on every node: the disk read 220 to 580 MiB/s in all periods, and
no variant differed by more than the noise. The unchanged programs make no such reads. Its last 76 s, after the release of all replicas at once, did show two costs. Against 12 to 16 ms in quiet periods,
the p99 of the run with the least steal time was 48 ms while the nodes compacted 178 MiB/s, and 58 ms while the file system discarded 1.1 GiB/s of removed containers. Removals were not paced, because replicas are normally released every 10 s.

With both changes (`99935ff2`), on three clusters of a 32-vCPU EPYC machine, the median p99 in ms and its range were:

| Cluster | Neither coding nor compaction | Compaction only, at 4 to 6 MiB/s | Coding | Encoded; read, in MiB/s |
| --- | --- | --- | --- | --- |
| 1 | 16.6 (13.0 to 23.5) | 13.4 (12.2 to 17.2) | 13.4 (11.8 to 24.5) | 18.1; 23.5 |
| 2 | 17.3 (14.2 to 18.9) | 15.7 (13.1 to 22.3) | 15.8 (13.1 to 17.4) | 15.7; 23.3 |
| 3 | 60.9, all with steal time | 20.3 (19.1 to 25.7) | 21.8 (19.7 to 25.6) in the six periods without steal time; 32.3 in all twelve | 18.7; 26.2 |

The encoded bytes count only whole segments, which take 13 s of a phase of 24 s. Three limits of this result:

- Paced compaction lasts into the later periods without coding. So no late period is free of both, and the early ones are slower than either other column.
- The 47% were measured on a Xeon machine, and the old code was not run on this one. An earlier EPYC machine had shown little cost, so the gain of each change is not established.
- The ranges are wider than the 10% in question.
