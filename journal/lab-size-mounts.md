# The main job through 4,000 mounts

## Method

A figure now counts only with default settings, every machine that was started, nothing placed by hand, and one
mount process per client. `earlier-scale-runs.md` has the results. Each step below is one run, because a minute at the design
size costs 13 core-hours. So no change here was timed alone or alternately.

## An eighth of the size predicted too little

504 mounts, 72 storage nodes and 4 shards ran 2,500 files/s for 40 s with churn, on two different sets of machines.

| Version | Median client host: p50, p99 (ms) | Packets per file at clients, storage, shards |
| --- | --- | --- |
| 0.1.0 | 31, 109 | 50, 37, 27 |
| With placement by latency, hedging and the new polling rule | 16, 49 | 42, 32, 24 |

The guess was that eight times the machines would give eight times the rate. The first three runs at the design size
verified almost nothing. Whatever every client uses has eight times the load there, on the same one host.

## What broke

| Symptom | Cause | Change |
| --- | --- | --- |
| The root's host had 85,000 packets/s, and the median 22,000 | Each active mount fetched the times of every ancestor four times a second | `CAPABILITY_TIMES`, and one refresh for concurrent walks. Alone, that did not end the collapse |
| A shard served 13,000 queries/s that were 7 s old, and the shared directory never split | Delayed calls timed out and were repeated. Probably, the shard's load sample timed out too, so it took itself for average | Calls wait while the server answers pings, and a failed sample keeps the previous one. `overload-collapse.md` has the leases |
| Four shards had about 2,500 more queries/s than the median | Lookups had split the job's top directory, and partitions got no `TIMES` grant | They get one: moving entries changes no time or link count |
| Three storage hosts sent 500 to 600 MB/s, and the median 30 | One client wrote the reference files. Group affinity, which advanced every 16 MiB, put the most popular ones in one group | It advances every MiB, and concurrent creates go to random groups. The busiest host then sent 69 MB/s; a client host opens 41 connections a second instead of 23 |
| Those three nodes ended; the one examined was killed at 14 GB | Unsent responses were limited only per connection | A response holds its share of the node's read buffer until it is sent, for at most 1 s. Only a unit test shows this bound |
| A lost metadata machine stalled calls for 4.2 s | A heartbeat timeout of 3 s | 1.5 s, since a second map server confirms the silence. The stall is 3.7 s, not the expected 2.7; the rest was not profiled |

The first run that held also had permission checks without times, and a ramp of 45 s. Their shares are unknown. The ramp
avoids a problem rather than solving it: a later step to 18,000 files/s no longer stopped all verification, but several
shards stayed at 14,000 to 26,000 requests/s, mostly queries, until the run was ended after 25 s.

That first run (20,800 offered) verified 20,056 files/s, with a p99 of 68 ms on the median host and 167 ms on the worst.
It has no merged p99 and does not count: the benchmark's idle first part ended itself after 300 s without progress.

## Choices for a directory's times

| Option | Problem |
| --- | --- |
| A longer timeout | Weaker coherence, and the load still grows with the clients |
| A notification that the change does not wait for | A partitioned client has outdated times for its whole lease |
| A grant on every directory | Each change waits for every client that has walked through it, and for 12 s after one has died |
| **A grant only with 64 clients, after 1 s without a change** | That wait remains for rare changes of the top directories |

## What limited it then

`uneven-machines.md` continues from here.

The p99 did not fall with the rate: 102 and 128 ms at 21,000 offered, 104 ms at 18,500. Three to eight of 96 client hosts
have two to ten times the median's p99, and all of the longest stalls. They differ between runs, and not all report
steal. No server can hide a slow client, and whether those hosts or our mounts cause their stalls of up to 38 s is unknown.

A file costs about 11 requests at the shards, of which 3 are session polls and map epochs. At 50,000 files/s, 32 shards
would each need about 15,000 a second, where this network saturates a host near 13,000. The run on 1,600 vCPUs was not
made, because the failures above had used its machine time. The cluster verifies 25 files/s per vCPU with 56% of its vCPUs
busy, so its roofline is about 45; 50,000 on 1,600 needs 31.

Not tried: one lease for all shards, which removes a quarter of those requests; a Bloom filter in a listing for the
lookups of missing names; and three of four acknowledgements (`write-quorum.md`) on real machines.
