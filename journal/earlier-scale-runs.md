# Runs at scale before 0.3.0

These tables stood in docs/sizing.md until the runs of `where-the-time-goes.md` replaced them. Each figure is from one run unless a
range is given. That page describes the machines and has the commands.

## During the work on 0.3.0

The main job ran with default settings, which include encryption, through 4,032 mounts, with 200 epochs a minute and three feed consumers. Except for 0385055a, it had 112 client hosts
of 4 vCPUs, 80 storage hosts and 32 metadata hosts of 3, and five others: 797 vCPUs. They are AMD EPYC virtual machines with 4 GiB per vCPU, whose speed differs by a factor of 2 or more. Their network is a
software tunnel with a round trip of 2 to 3 ms, which costs about 0.2 ms of CPU time per packet. Latency is from create to close. Each figure is from one run.

| Case | Commit | Result | Steal of client hosts: median, most | Target |
| --- | --- | --- | --- | --- |
| A fixed 20,000 files/s from idle, for 5 minutes | 5f5b0117 | **18,938 files/s**; p50 92 ms, **p99 3.5 s**; 15,790 and 6.6 s in the worst 10 s; feed lag p99 325 ms. 16 hosts never caught up, so the longest stall is the whole run | 10%, 49% | 20,000; 100 ms after 10 s; stall 3 s; lag 100 ms |
| The same for 80 s with fewer probes of slow servers, on quieter machines. A metadata host is lost at second 69 | c777b99b | **19,913 files/s**, and 19,522 in seconds 10 to 15; p50 85 ms, **p99 1.0 s**. The loss stalls the median host for 5.1 s. 5,422 tasks on 72 hosts are unfinished 3 s after the last arrival, and the longest stall is the whole run | 5%, 42% | The same |
| A fixed 10,000 files/s from idle, for 5 minutes | 5f5b0117 | 9,981 files/s; p50 26 ms, p99 344 ms; 9,797 and 510 ms in the worst 10 s; feed lag p99 97 ms. One host did not catch up, and stalled for 161 s | 14%, 55% | |
| The same run's 38 hosts with under 10% steal time | | The median one's p99 is 88 ms, and the highest 144; longest stall 3.6 s | | |
| Saturated by 20 tasks per host, for 20 s | 5f5b0117 | 15,951 files/s; p50 43 ms, p99 211 ms; longest stall 8.8 s | 14%, 65% | |
| At 90% of that rate, a storage host is lost; then a metadata host; then their failure domain of five | 63c7c4d5 | The median host's longest call on a file: no stall seen; 2.0 s; **5.8 s**. Its p99 is 112 ms before, and 10 to 12 s later 96; 88; 713. Four hosts did not catch up | 14%, 66% | Stall 3 s; p99 100 ms after 10 s |
| 4,046 mounts read one file of 2 MiB: the median mount; the last | 0385055a, with relays | 3.6 s; 4.9 s. An unrelated client's small file takes 17 ms, as when idle, and at most 1.0 s | About 15%, 70% | |
| They start one program of 6.5 MiB | The same | 4.8 s; 13.1 s | The same | |
| They follow one log | The same | An append takes 1.0 s, and an unrelated small file on that shard 44 ms | The same | |
| `chown` of a directory that they use | The same | 1.3 s | The same | |
| The busiest of 32 shards over the median, 20 s after 500 mounts start 1,000 files/s | Just before d1b69087 | 2.1; 1.9; 1.8 times the requests, in three runs | One machine | 2 |

Both runs of 5 minutes had an hourly snapshot schedule, a snapshot after 110 s, which took 2.8 and 0.7 s, and coding of the job's own large files in the last 100 s.
No run of the main job had a failed call, a wrong answer or an eviction. The promise checker ran beside those of 5 minutes and that with three failures, and found no violation.
On quieter machines, 99140f22 saturated at 19,514 files/s for 5 minutes, with a p99 of 126 ms.

## The main job at the design size

**No run of 5 minutes has met the p99 limit of 100 ms, so both targets are missed:** 20,000 files/s of the
[main job](../docs/benchmark.md) through mounts on 800 vCPUs, and 50,000 on 1,600. Both rates are reached, at a higher p99.

| Layout | vCPUs | Client hosts | Storage hosts | Metadata hosts | Clients |
| --- | --- | --- | --- | --- | --- |
| A | 794 | 96 of 4 vCPUs | 75 of 4 | 32 of 3 | 4,032 mounts |
| B | 800 | 136 of 3 | 70 of 4 | 32 of 3 | 4,080 mounts |
| C | 1,600 | 188 of 4 | 175 of 4 | 32 of 4 | 4,136 library clients, each with its own connections |

Two or three more hosts run etcd and the map servers, three feed consumers, and the promise checker.

All settings are the defaults, and every machine that was started takes part. Latency is from create
to close. The longest stall is the verification of a whole task. Each minute has 200 epochs, 20
evictions of writing clients, 5 restarts of storage nodes and 6 changes of the data pool's full flag.
While that flag is set, 3 to 5% of the tasks end with `ENOSPC`; they are not counted.

| Layout, commit | Seconds | Files/s offered | Verified | p50, p99, p99.9 (ms) | Worst 10 s: p99 (ms) | Longest stall (s) | Steal: median, worst host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A, f3bc13d | 300 | 21,000 | 20,015 | 24, 102, 225 | 169 | 9.7 | 1%, 25% |
| A, 8bbf202 | 300 | 21,200 | 20,254 | 27, 128, 407 | 398 | 38 | 1%, 10% |
| A, 8bbf202 | 300 | 18,500 | 17,636 | 23, 104, 363 | 323 | 27 | 1%, 12% |
| B, f1a5a82 | 300 | 10,600 | 10,186 | 21, 177, 680 | 367 | 29 | 10%, 67% |
| C, f1a5a82 | 300 | 21,200 | 20,516 | 20, 113, 268 | 138 | 7.1 | 9%, 48% |
| C, f1a5a82 | **50** | 51,000 | 50,871 | 42, 524, 1,124 | 617 | 20 | 11%, 54% |

- The last run is too short to count. It had the 200 epochs a minute, but no other fault and no promise
  checker, and its steal time omits the storage hosts.
- No run had a wrong answer, a violated promise, another failed call, or an unplanned eviction or failover.
- A and B ran on different days with very different steal times, so they do not compare the commits.

**Give client hosts dedicated cores.** The hosts that lose the most CPU time to other virtual machines decide
the p99 and the longest stall, so a lower rate helps little. EpochFS avoids slow servers, but cannot hide a slow client.

| Steal time of a client host | B: hosts | Their p99: median, worst (ms) | C at 20,516 files/s: hosts | Their p99: median, worst (ms) |
| --- | --- | --- | --- | --- |
| Below 10% | 68 | 66, 94 | 94 | 72, 149 |
| 10 to 25% | 55 | 79, 692 | 60 | 85, 167 |
| Above 25% | 13 | 150, 1,325 | 34 | 133, 902 |

At 50,871 files/s, every client host has a p99 above 280 ms. A metadata server with 47% steal time took 370 ms
for a commit, and had a partition of the shared directory. [Spare servers](../docs/cluster-map.md#slow-servers) let a shard
leave such a host; these runs had none.

| Profile of f1a5a82 | B | C | C |
| --- | --- | --- | --- |
| Files/s | 10,186 | 20,516 | 50,871 |
| CPU time per file on client hosts, and the tunnel's part (ms) | 12.2, 6.3 | 8.0, 5.1 | 5.6, 3.4 |
| On storage hosts | 7.6, 5.0 | 6.9, 4.7 | Not recorded |
| On metadata hosts | 3.2, 2.2 | 2.3, 1.3 | 1.2, 0.7 |
| Requests per file at the shards | 10.9 | 7.9 | 6.7 |
| Files/s per vCPU | 13 | 13 | 32 |
| The roofline: files/s per busy vCPU | 42 | 57 | About 80, estimated |
| Feed records/s | 45,000 | 90,000 | 220,000 |
| Feed lag: p50, p99 (ms); the target is 100 | 24, 67 | 23, **84** | 39, 449 |

| In layout B (f1a5a82) | Result | Target |
| --- | --- | --- |
| A step from 0 to 14,000 files/s on new mounts | The shards commit that rate after 3 s. The busiest serves 18,000 requests/s until directories have split, after about 10 s | |
| At that rate, a storage machine is destroyed, and 16 s later a metadata machine | No failed call. On hosts that were not slow before, the longest file takes **3.5 s** | Stall 3 s |
| Creates in one new directory: 32 library clients with 512 workers each, for 25 s | **108,000 a second**, including 8 s of splitting. The longest call takes 4.9 s. Layout A made 193,000 in 30 s (8bbf202) | 200,000 |

**Start a larger burst gradually.** The runs of the main job raise the rate over 15 to 45 s, during which busy
directories split. A step to 20,000 files/s has not been run on f1a5a82.

## Other scenarios

These figures are from release 0.1.0. Each library client has its own instance, sessions, map and caches.
The clients of one event loop share connections, so a server had at most 200 connections from them.

| Layout | Machines, each layout with 32 metadata servers and 600 storage nodes |
| --- | --- |
| Large | 80 for storage and 16 for metadata (4 vCPUs), 46 or 47 for clients (mostly 3 vCPUs), 3 for etcd and the map. Two more client machines were left out: one had ten times the latency of the others, and one had failed links |
| Small | 6 to 12 with 8 vCPUs |
| One machine | 32 vCPUs and one virtual disk |

### Map churn

| 200 epochs a minute | 400 clients | 4,000 clients | Target |
| --- | --- | --- | --- |
| Small layout: sent by the map servers | 162 kB/s | 160 kB/s | +10% |
| One machine: CPU of the map servers | 0.13 cores | 0.13 cores | |
| Small layout: from an eviction request until a client has its epoch, p50 and p99 | 25, 37 ms | 30, 72 ms | 250 ms |
| The same on one machine, with other work at a load average of 85 | 20, 48 ms | 36, 164 ms | 250 ms |
| Snapshots sent; evicted clients that rejoined | 99; 99 | 100; 100 | None to current clients |

| A client's other files without and with 10,000 held grants, beside 4,000 writers | p50 (ms) | p99 (ms) |
| --- | --- | --- |
| Small layout; the writers ended during the last pair | 11.6, 10.5; 12.8, 12.3; 10.4, 11.1 | 51, 32; 38, 50; 33, 23 |
| One machine, with other work | 6.9, 5.6; 7.6, 6.7; 5.9, 5.8 | 26, 31; 40, 34; 23, 18 |

The mean p99 is 10% lower with the held grants, and the target is at most 10% higher. Single pairs range
from -37% to +33%, so these runs exclude a large effect but do not resolve one of 10%.

| Case | Result |
| --- | --- |
| 52,000 unthrottled epochs (30 a second) in two consecutive runs, with one node down | Each etcd member stays at 125 MiB of disk and 90 MiB of memory, each map server at 33 MiB, and the blocklist below 120 ranges |

### Full pool and storms

In the three storms, no client was evicted, no server was marked down and no shard failed over, except
those that the scenario chose.

| Case | Result |
| --- | --- |
| Large layout: a 4 GiB quota is reached with 32,016 writes in flight | 9,475 succeed and the rest get `ENOSPC`, all within 0.53 s; the target is 5 s. Each file equals its acknowledged writes when another client reads it from the full pool. All 42,321 releases have an epoch |
| Small layout: 4,002 FUSE mounts start at once on six machines, five of which also run the servers | The last has mounted and written a file after 16 s. Established mounts wait at most 4.9 s |
| Small layout: 500 of 4,000 writers are evicted at once | The last writes again after 1.6 s. The others wait at most 1.4 s |
| Small layout: a metadata server with 4,004 sessions is killed | The longest stall is 2.0 s |

### Feed

Unless a row names another, the layout is the small one with 11 machines. Lag is from the start of a
change's commit until its delivery, [without clock skew](../docs/benchmark.md). The load of creations also
renames and removes each file.

| Case | Result |
| --- | --- |
| Three live consumers at 81,000 records/s each, from creations by 4,002 clients; three runs of 20 s | p50 20 to 26 ms; p99 of the slowest consumer 91, 61 and 50 ms. The target is 100 ms |
| Three stopped consumers while 4,002 clients commit 102 million records in about 270 s, with 22 faults, 16 takeovers and 2,200 checkpoints | From second 40 on, all 32 metadata servers together have 6.5 to 8.4 GiB of memory and under 400 MiB of disk. Of 51 GB of journal, 126 MB remain |
| Archive size | 36 bytes per record, before replication |
| They resume from 0%, 10% and 30% of the backlog | 2.0 to 2.1 million records/s each; the target is 500,000. Each reads, without a gap, exactly as many `create`, `rename` and `unlink` records as there were files |
| The promise checker | No violation in these runs. In the backlog run it judged 84,792 calls, and its own stopped consumer then read all records |

The cost of consumers is the change in committed records per second while one saturated load of 600
clients runs and the consumers' state alternates. Catching up is at 500,000 records/s each. Single
periods differ by about 10%, so a mean is uncertain by about 4%. The target is at most 5%.

| Load | Comparison | Cycles | Change |
| --- | --- | --- | --- |
| Creations, 393,000 records/s | Stopped against no consumers | 6 | -2.7% |
| The same | Catching up on a host that also has a third of the clients, against no consumers | 6 | **-11.8%** |
| Creations, 322,000 records/s | Catching up on a host of their own, against stopped | 7 | +6.5% |
| Main job, 2,980 files/s | Catching up on 100 million records, against stopped | 5 | +0.1% |
| Main job, 2,700 files/s; 3 metadata servers, 16 storage nodes, 300 clients | Stopped; catching up on a client host; both against no consumers | 4 | +0.8%; **-5.9%** |

### One large shard and one large node

The shard has two servers with 3 vCPUs and a memory budget of 4 GiB, and five storage nodes with 1 vCPU.
It grew from 94 to 103 million files during the recovery runs.

| A shard with 94 million empty files | Result |
| --- | --- |
| Creations per second | 24,600 for the first 10 million and 21,400 for the last. The target is half |
| Verifications of random files per second | 4,200 |
| Checkpoint | 6.0 GB, or 64 bytes per file |
| Peak memory | 3.1 GiB on the active server; 1.7 GiB on the standby |
| Restart of every process | The cluster is ready after 3 s |
| The active server is killed, with 4,000 writers | They wait at most 2.0 s, and the checker's mounts 2.6 s |
| First checkpoint after a takeover, under full load | 80 s, at 19,600 creations a second instead of 24,000. The journal reaches 0.9 GB, and the `metadata` pool twice the checkpoint |
| Another failover during that upload, with 400 writers | They wait at most 1.4 s. The partial upload is deleted |
| The standby is killed and restarted | It replays the journal and restores nothing |
| The standby's disk is erased, under full load | It is ready after 42 s, at 17,000 to 20,000 creations a second |
| Both disks are erased, with 4,000 writers | They wait 47 s, and no call fails. The standby is ready after 93 s. A restore takes under 140 MiB of memory |

The last run failed the check for healthy nodes: during the upload that followed, one storage node
sent no heartbeat for 7 s and then for 6 s, and was marked down for 1.1 s in all. No call failed. It is
not known whether the process or its virtual machine had stalled.

| A storage node with 15 million segments of 100 bytes; three nodes with 2 vCPUs, so one data group | Result |
| --- | --- |
| Index | 15 bytes per segment |
| Containers | 342 bytes per segment, with the payload and the shard's checkpoint |
| Memory, on a budget of 1 GiB | 920 MiB while it fills; 590 MiB while it is repaired |
| From SIGKILL with 40 writers until the cluster is healthy | 15 s. Each write that it missed can make it list 1/61 of a group |
| The same with an empty disk, from one source | 17 minutes |

### Soak

The small layout (seven machines with 6 vCPUs for the servers and two with 8 for the clients) ran the main
job for 30 minutes, at 556 files/s through 4,000 library clients and 128 files/s through 32 mounts. Storage
nodes had a quota of 2 GiB and a memory budget of 66 MiB. There were 200 epochs a minute, 600 evictions, and
120 kills, pauses and erasures of nodes of every role. No call of the main job failed; p99 was 115 ms and the
longest stall 5.2 s. The promise checker judged 358,847 calls and found no violation.

| Sum over all processes, mean of the 2 minutes before minute | 6 | 12 | 18 | 24 | 30 |
| --- | --- | --- | --- | --- | --- |
| Storage nodes: memory (GiB) | 33.1 | 33.2 | 33.7 | 34.1 | 34.2 |
| Storage nodes: disk (GiB) | 19.8 | 19.4 | 19.9 | 19.7 | 19.5 |
| Storage nodes: descriptors | 74,726 | 73,812 | 73,923 | 73,150 | 73,328 |
| Metadata servers: memory (GiB) | 2.3 | 2.6 | 2.7 | 2.7 | 2.7 |
| Metadata servers: disk (MiB) | 20 | 20 | 21 | 21 | 19 |
| Metadata servers: descriptors | 38,842 | 38,593 | 38,831 | 38,787 | 38,793 |
| Clients: memory (GiB) | 34.9 | 41.7 | 43.0 | 43.6 | 44.1 |

Disk use, descriptors and the metadata servers' memory are flat. **The other memory is not quite flat.** A
storage node has 58 MiB, of which 26 are shared code and a constant 17 are caches. It grew by 2 MiB (3%)
after minute 6, and by 0.1 MiB in the last 6 minutes. A client has 11 MiB and grew by 1% in that time,
probably as its data cache filled. In one run of 4 minutes with 110 times the load per client, memory rose steadily to
1.4 times the caches' limit, and then by only 0.6% in the last 20 s.
