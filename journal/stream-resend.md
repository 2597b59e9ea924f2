# When a stream writer leaves a segment

## Problem

A write needs all three replicas, so one paused node stalls it until the writer resends to another
group. The targets are 0.5 s for a killed node and 1 s for a paused one, too short to wait for a new
map. But a resend doubles the work of a write, which is harmful when every node is slow.

## Fixed against adaptive timeout

`UniformlySlowDisksCauseFewResends` makes 100 sequential writes while every simulated disk takes 400
to 500 ms. In both variants, the timeout doubles after each resend until a record becomes durable.

| Timeout | Segments abandoned | Virtual time, start-up included |
| --- | --- | --- |
| Fixed, 250 ms | 35 | 121.2 s |
| max(250 ms, 2 x mean + 4 x deviation) | 1 | 94.7 s |

The adaptive timeout is kept. To reproduce the other, make `LatencyEstimator::GetTimeout` return
`minimum`. The timeout counts from the segment's last progress, so a deep pipeline does not trigger
it. Three more rules have no separate measurement:

- A resend for slowness needs a token from the instance's retry budget. One after an error does not.
- The writer leaves a stalled segment only for a spare without a suspect node. Otherwise it retries
  in place, so an outage does not consume the spares while the authority is unreachable.
- A node that stalls one stream is suspect for all of the instance's streams, for 5 s or until it
  completes an append. Otherwise each new small file would pay the timeout again.

On real processes the two do not differ, even in overload. The main job with 1,536 tasks in flight, in
three alternating runs on a shared machine:

| Timeout | Files/s | p99, ms | Disk bytes per payload byte, set-up included |
| --- | --- | --- | --- |
| Fixed | 4,116; 4,095; 2,631 | 625; 440; 797 | 3.62; 3.63; 3.66 |
| Adaptive | 2,718; 3,754; 2,182 | 730; 457; 902 | 3.71; 3.59; 3.68 |

Equal bytes mean that neither resends noticeably: a single append rarely waits 250 ms. The variant that ran
second was usually faster: in the opposite order, fixed gave 1,505, 2,477 and 2,565 files/s and adaptive
4,739, 3,277 and 2,353. The adaptive one stays for slow disks.

## Stalls with real processes

`stream_benchmark write --writers 8` (8 KiB writes, 8 per stream) on six storage nodes. One node gets
SIGSTOP for 3 s, or SIGKILL, after the first second. The table gives the longest write of each of
three alternating runs. Other work held the 32-vCPU machine at a load average of 50 to 90.

| Data directories | No fault | Paused | Killed |
| --- | --- | --- | --- |
| Shared disk | 19, 126, 57 ms | 274, 262, 267 ms | 136, 789, 164 ms |
| tmpfs | 8, 5, 7 ms | 251, 251, 251 ms | 62, 58, 56 ms |

The 789 ms run misses the target, and its cause was not established. A run with 64 writers and no
fault had a 572 ms write on the same disk, so the disk is the likely cause.

## A mistake: abandoning at the first error

At first, any refused append abandoned the segment at once, and a failed allocation failed every
unacknowledged write. With 200 pipelined writes of 256 KiB on five nodes of 16 MiB, only 6 succeeded.
A refusal arrives before the syncs of the records ahead of it, so records that already had space were
resent, and filled the next group too. An error now counts only once its record is the first pending
one, and `kNoSpace` waits for the records in flight.

## Recovery must know which copy counted

After a resend, a write exists in the abandoned segment, perhaps on one replica, and in the new
segment on three. Recovery does not rewrite a write that is known to be acknowledged, so it must not
choose the first copy. The design's record format could not tell them apart. Each record now carries
an attempt number, the writer counts only the latest attempt, and recovery takes the highest.
[Hedging](stragglers.md) later replaced that rule.

## Deliberate defects

| Defect | Tests that fail |
| --- | --- |
| Acknowledge at two replicas | 5, among them `TwoReplicasDoNotAcknowledge` |
| Recovery takes the lowest attempt | `ChoosesAcknowledgedCopyOfResentWrite` |
| The fencing query carries no epoch | `ReplicaWithoutBlocklistEpochDoesNotAnswer` |

## Removed: tailing a stream from storage

A `StreamTailer` let a standby poll the journal's segments and use the acknowledged sequence number
in later records. It passed its tests, but it polled every spare and was always one write behind.
Standbys get acknowledged extents from the active server instead, which shares its code with replay.
The tailer is in the commit "Implement stream writing, reading, tailing and recovery".

## Copies of a large write

On an overloaded machine, a 40 MiB write into an empty pool of 83 MiB got `ENOSPC`. Timeouts had resent it until
it had 64 records in 7 segments, and an abandoned copy keeps its space until the write commits. The retry budget
counts resends, not bytes. Timeouts may now duplicate about one window of 8 MiB per write; after that the writer
waits for an error or for the map. Freeing the copies earlier would need a commit in the middle of the write.
