# The design size on oversubscribed machines

## Problem

At 20,000 files/s the p99 was 102 to 128 ms, a few client hosts stalled for 10 to 38 s, and 50,000 had not been run.
Both targets are still missed; `earlier-scale-runs.md` has the figures. Starting 800 vCPUs costs 55 core-hours, so each large run
below is single, and the changes were not timed alone.

## Why some hosts are slow

They lose CPU time to other virtual machines. In one run, the p99 of 12 client hosts went from 61 ms at 1% steal time to 709 ms
at 46%. The steal time is also there while our cluster idles, and it moves between hosts within minutes. On one such host, the mounts
also needed 2.4 times the CPU time for the same work. The median host had 9 to 13% at the design size, against 1% in `lab-size-mounts.md`.

| Guess | Test | Result |
| --- | --- | --- |
| TCP backs off after losses | Counters of every host | Wrong. Slow hosts had almost no retransmission timeouts, and nearly all retransmissions were spurious loss probes |
| Faults of huge pages, at 7 ms each, stall the mounts | `MIMALLOC_LARGE_OS_PAGES=0`, one pair at an eighth of the size | p99 308 ms with them and 375 without; 8.1 ms of CPU time per file in both |
| Busy polling uses up a host's share | Three alternating pairs at an eighth of the size | p99 95; 111; 113 ms with it, and 121; 92; 110 without |
| Small client machines lose less | 26 hosts with the same load per vCPU | Mean steal time 1%, 2%, 4% and 7% with 1, 2, 4 and 8 vCPUs. But 180 hosts of 2 vCPUs then had up to 63% |
| Storage hosts of 8 vCPUs pool their load | 40 of them at 15,000 files/s | Worse. The tunnel has one thread, which used up to 0.75 cores. A journal batch took 15 ms on the median shard, and 11 ms with 70 hosts of 4 |

An eighth of the size again predicted little: 150 vCPUs had a p99 of 52 ms with 2% steal time, and 100 had 308 ms with 12%, minutes earlier.

## What the product added to it

| Symptom | Cause | Change | Evidence |
| --- | --- | --- | --- |
| With two slow metadata hosts, the median client host had a stall of 42 s | A directory's times last 250 ms from the request. A slower reply has expired on arrival, so each of a task's 80 `stat` calls fetched them again, from every partition | After 50 ms, a `stat` whose path is below the directory goes ahead without them (85a8c54) | The median host's longest stall is 0.9 s at 14,000 files/s, with slow shards again. Saturated client hosts still stall for up to 44 s |
| A shard with commits of 121 ms renamed 573 files a second, and the mean shard 460 | Placement counted requests, so a slow shard did not look busy | No new directory goes to a shard with slow commits (5b96568) | Two such shards went to no renames. At 50,000 files/s two others still had 500 a second, for an unknown reason |
| Polls were 28% of the shards' requests | One lease per shard | Forwarded renewals (b115368) | `session-polls.md` |
| A lost metadata machine stalled calls for 3.7 s | The successor waits for all sessions. An idle client whose map relay had died learned of the takeover after up to 4 s | A takeover ends the polls on other shards, and an overdue poll fetches the map (44918a8, b115368) | `FailoverTest`: 3.95 and 3.59 s before, under 3 and 2.5 s after. On real machines, still 3.5 s |
| Feed lag had a p99 of 135 to 201 ms | Probably the checker's 32 feed readers on the consumers' host | The checker has its own host, and consumers poll every 20 ms instead of 10 (370e70a) | 84 ms at 90,000 records/s |
| Each request that a split refused sent its own `GetInode` | | They share one (da18191) | No gain shown: 108,000 creates a second on these machines, against 193,000 on the quieter ones |

Of the 3.5 s, detection took 1.5 and the takeover 1.2. The rest is probably the reconnection of 4,000 sessions. The benchmark
does not time `mkdir`, where most tasks wait during a failover, so only the few files in progress show that stall.

A step to 21,200 files/s on da18191 had not drained 45 s after its end. A step to 14,000 on f1a5a82 reached its rate in 3 s.
The rates differ, so this does not show that the larger step works.

### Telling a permission check from a stat

The kernel sends the same request for both, and only the path shows which one it is.

| Option | Problem |
| --- | --- |
| Count the 250 ms from the reply | Weaker coherence |
| Compare the names in the path with the directory's | Wrong for a link such as `/home/u/data/link` to `/mnt/data` |
| Always resolve the caller's path | A thread handoff for each of about three getattrs per call |
| **Resolve it only once a refresh is slow** | Needs ptrace access; other callers wait as before |

## 50,000 files/s

The guess was that shards would saturate near 13,000 requests a second, and that 50,000 files/s needs 15,000. With library clients
and forwarded renewals, a file is 6.7 requests, and the median shard serves 11,600. The rate held for 50 s, at a p99 of 524 ms.

| Files/s during a ramp on a new cluster | 4,700 | 13,500 | 22,300 | 30,400 | 38,600 | 47,000 | 50,900 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 134 | 105 | 123 | 124 | 163 | 242 | 292 |

No rate met the limit, so the run of 5 minutes took 21,200, in the hope that warm connections would save a fifth. They saved a tenth.

**Listings** have a floor of 625 a second times 50,000 entries times 7.8 bytes, or 244 MB/s. The measured directory was larger, because
tasks finish late: 43 million entries and 366 MB/s, from 13 shards. That is 2% of the clients' traffic, and listings of all directories are 4% of the
shards' requests. So they were not changed.

**The next limit** is a partition on a slow host. One with 47% steal time sent 44 MB/s of listings, took 370 ms for a commit, and
had 0.8% of the files. Partitions never move, and a shard moves only to a spare server. Second, the shard of the most popular parent had 42,000
packets a second, against a mean of 25,000, because placement does not count the calls of two-phase commits.

## Not kept or not built

| Option | Why not |
| --- | --- |
| Count five more requests for each directory placed elsewhere | It raised the remote directories of `BalancesAZipfLoadOverAllShards` to 36%, above that test's third |
| Move a slow shard to a server that already has one | No machine time was left to show that it helps. It is the first thing to try |
| Missing names answered from a listing of a split directory | They are 0.25 requests per file |
| Fewer packets in a handshake | About 3% of a client's packets, by calculation |
| Idle polling in the guest kernel | It is no default setting, and takes time from other machines on the same host |
