# Where the time goes

## Question

One machine cannot show what limits the main job at the design size, because its network costs almost nothing and its 8 mounts
share what 4,000 do not. So, with 4,000 mounts, 32 metadata servers and 600 storage nodes on 800 vCPUs:

1. What rate does the present code sustain, and how far is that from the hardware's limit?
2. Are the machines computing, sending, on disk or waiting, and which calls take the tasks' time?
3. Which hosts finish last, and why?
4. What happens beyond that rate?
5. After the changes that followed: what is the rate, and how long do calls stall when a storage host, a metadata host and then a failure domain are lost under load?
6. With encryption, does the saturated rate last for 5 minutes, and have the stalls of `rmdir` ended?
7. Does a fixed rate of 20,000 files/s hold from idle, with fewer packets per file and with more of the vCPUs in client hosts? Do storage hosts of 2 or of 3 vCPUs answer sooner?
8. Do relays shorten the start of a burst, and what do 4,000 readers, program starts and followers of one file cost an unrelated client?
9. With larger storage hosts and cheaper connections: what do 5 minutes at a fixed 20,000 files/s give, with a snapshot and with coding? What would the network alone allow? Are the failovers shorter?
10. Do fewer probes of a late server shorten the start of a burst and a takeover? Only thousands of clients on this network have shown that loop.
11. With bounded probes and mounts that [stay efficient under overload](overloaded-hosts.md), do 20,000 files/s hold for 5 minutes, and how many client hosts still fall behind? How long do the three losses stall calls at 90% of that rate?
    One machine has neither the steal time, nor the network's cost, nor 4,000 sessions to reconnect.
12. Which functions, wake-ups and packets make up a file's 14 ms on such hosts, whose 36 mounts each handle 5 files/s? A twelfth of the size, with the same load per host, answers that.
13. On the same machines, how do 0.3.0 and the build with less work per file compare: in 5 minutes at 20,000 files/s, at saturation, and when hosts are lost?

An eighth of the size has twice predicted too little (`lab-size-mounts.md`, `uneven-machines.md`).

## Method

```sh
scripts/install-packages.sh profile
# On every host; docs/sizing.md has the other options. On one machine: --mounts 8, without --rate and --faults.
scripts/scale.sh main-job DIR results/run1 --time-table --clients 0 --mounts 4032 --warmup 30 --seconds 300 \
  --faults epochs --bench-options='--rate 8000 --interval 10'
scripts/scale.sh time-table results/run1/*/report.json --functions 20
```

Each host tests its processor, disk and round trip before the job, and reads the kernel's counters every second during it. At the end of
the warm-up it captures packet headers for 2 s and runs `perf` on all cores for 8 s. The kernel stack of each sample divides the busy
time into computing, sending and disk code. The load generator times every call. Each figure is from one run.

## Full size, e19df872

The size is the full one, with default settings: 96 client hosts of 4 vCPUs with 42 mounts each, 75 storage hosts of 4 with 8 nodes each, and 32 metadata hosts of 3.
Five other hosts run the map service, the three consumers and the promise checker, which found no violation in 125,959 calls. All are AMD EPYC virtual
machines whose speed differs by a factor of 2 or more. Their network is a software tunnel that runs on their own cores.

| Run | Files/s offered, verified | Create to close: p50, p99, p99.9 (ms) | Worst interval: files/s, p99 | Longest stall (s) | Feed lag, p99 (ms) | Steal of client hosts: median, most |
| --- | --- | --- | --- | --- | --- | --- |
| Saturated, 20 s | 20 tasks per host, **14,876** | 33, 133, 237 | 14,584, 139 | 4.3 | 66 | 8%, 58% |
| **5 minutes**, without a ramp | 8,000, 8,001 | 27, **245**, 772 | 7,788, 554 | 24.5 | 70 | 14%, 41% |
| A step beyond the capacity, 30 s | 21,000, 11,942 | 273, 2,097, 4,496 | 6,355, 1,913 | 73.8 | 266 | 11%, 62% |

No run had a failed call, a wrong answer, an eviction or a failover. The long run offered 8,000 because every host gets an equal share, and the
slowest hosts had managed only 43 to 90 files/s each. The tables below are from that run.

### The time and its limit

The 2,400,368 files took **300 s** as offered, and would take 161 s at the saturated rate. The hardware's limit is **34 s**, so the code is 4.8 times above it.

| Resource | Needed for a file | Available | Least time |
| --- | --- | --- | --- |
| Network into the storage hosts | Three replicas of 70 KiB | 75 hosts at 200 MiB/s, measured earlier with one stream | **34 s** |
| Processors | 7.8 ms, estimated: 27 packets at the 0.2 ms measured in the saturated run, 19 calls at a null FUSE file system's 0.09 ms, and 7 synced writes at 0.1 ms | 797 vCPUs, less 13% steal | 27 s |
| Disks | The same 210 KiB | 63,652 MiB/s, measured on all hosts at once | 8 s |
| The CPU time that this code used | 20.8 ms on client hosts, 10.1 on storage hosts, 3.8 on metadata hosts | 384, 300 and 96 vCPUs | 130, 80 and 95 s |

The 27 packets are a request and a response for 3.25 name changes, one lookup, 1.15 reads and three replicas of 2.3 writes, and two for journals.
A small file's create to close needs at least two round trips and a sync for the create, and one and a sync for each write: 9 ms with one write.

| Hosts: least, median, most | CPU test (ms) | Round trip (ms) | 4 KiB sync (ms) | Synced writes (MiB/s) |
| --- | --- | --- | --- | --- |
| 96 client | 8.42, 12.3, 40.8 | 1.16, 2.02, 6.80 |  |  |
| 32 metadata | 9.14, 12.9, 18.0 | 1.28, 2.25, 5.97 |  |  |
| 5 other | 12.2, 13.8, 16.0 | 1.73, 3.27, 10.1 |  |  |
| 75 storage | 8.95, 12.6, 19.2 | 1.20, 2.33, 6.72 | 0.08, 0.13, 0.33 | 226, 871, 1,253 |

### Phases

Times are from the job's start, and tasks arrive until second 330.

| Phase, in seconds | 50% of client hosts | 90% | Last | Long tail | Last host |
| --- | --- | --- | --- | --- | --- |
| Mounting, before the job | 8.27 | 10.21 | 12.54 | 2.32 | host 198 |
| Started | 0.03 | 0.05 | 0.07 | 0.02 | host 142 |
| Produced | 330.48 | 331.40 | 335.00 | 3.60 | host 144 |
| Verified | 330.68 | 332.14 | 335.67 | 3.52 | host 144 |
| Deleted | 331.46 | 333.24 | 336.73 | 3.49 | host 144 |

### Single requests, and what tasks wait for

"shared" is the one directory that a tenth of the tasks use. Calls below 1% of the time are left out.

| Call | Per file | p50 (ms) | p99 | Longest | ms per file | Share of tasks' time |
| --- | --- | --- | --- | --- | --- | --- |
| stat | 6.75 | 1.31 | 50.1 | 1,505 | 25.6 | 16% |
| rename | 0.90 | 16.4 | 141 | 1,982 | 21.1 | 13% |
| write | 2.07 | 6.16 | 62.4 | 3,135 | 19.7 | 12% |
| unlink | 0.90 | 15.1 | 119 | 1,970 | 19.1 | 12% |
| create | 0.90 | 15.1 | 116 | 1,660 | 18.9 | 12% |
| read | 1.17 | 2.82 | 86.0 | 3,488 | 9.71 | 6% |
| stat_missing | 2.25 | 1.21 | 44.3 | 1,688 | 7.69 | 5% |
| mkdir | 0.11 | 37.2 | 298 | 2,831 | 6.16 | 4% |
| list | 0.11 | 22.7 | 306 | 2,851 | 4.56 | 3% |
| rmdir | 0.11 | 25.3 | 198 | 1,187 | 4.19 | 3% |
| shared_stat | 0.75 | 1.38 | 56.1 | 1,363 | 3.28 | 2% |
| open | 1.03 | 1.09 | 40.1 | 1,166 | 3.20 | 2% |
| shared_rename | 0.10 | 18.5 | 184 | 2,973 | 2.81 | 2% |
| shared_create | 0.10 | 17.6 | 173 | 1,596 | 2.70 | 2% |
| shared_unlink | 0.10 | 16.9 | 160 | 1,497 | 2.54 | 2% |
| shared_stat_missing | 0.25 | 4.42 | 84.4 | 1,332 | 2.25 | 1% |
| shared_write | 0.23 | 6.19 | 62.7 | 1,606 | 2.17 | 1% |
| shared_list | 0.01 | 128 | 772 | 3,357 | 2.12 | 1% |

| At the servers | Per file | Mean (ms) | p50 below | p99 below |
| --- | --- | --- | --- | --- |
| shard_journal_batch_seconds | 0.68 | 9.95 | 12.8 | 51.2 |
| storage_append_seconds | 9.10 | 1.25 | 1.60 | 6.40 |
| storage_commit_seconds | 8.98 | 1.14 | 1.60 | 6.40 |
| map_commit_seconds | 0.00 | 15.1 | 25.6 | 51.2 |

### What the machines did

Shares of all cores, in the 300 s before the tasks stopped arriving. 90% of the hosts had finished 2 s later. The idle time of client hosts is spent waiting for
the calls above, and that of servers waiting for requests.

| Hosts | Computing | Sending | Disk code | Idle, disk pending | Idle | Steal | Busy: median, most | Steal: median, most | A thread waits for a core | Disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 96 client | 35% | 9% | 0% | 0% | 42% | 15% | 43%, 62% | 14%, 41% | 30%, 73% | 0%, 0% |
| 32 metadata | 15% | 17% | 0% | 0% | 55% | 14% | 32%, 37% | 10%, 43% | 18%, 28% | 0%, 0% |
| 5 other | 18% | 13% | 1% | 0% | 55% | 12% | 30%, 62% | 10%, 21% | 16%, 44% | 4%, 12% |
| 75 storage | 11% | 11% | 5% | 2% | 60% | 11% | 29%, 37% | 11%, 36% | 15%, 21% | 40%, 54% |

"load" is the benchmark with the kernel's side of its calls, and "other" is the tunnel. "Runnable" is time spent waiting for a core.
At least 15% of the kernel threads' samples were the tunnel's virtual sockets, which this run still counted as computing.

| Hosts, process | CPU ms per file | Runnable ms | Switches | user | network | disk | fuse | scheduling | memory | other_kernel |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client, mount | 12.6 | 29.5 | 229 | 43% | 5% | 0% | 15% | 14% | 7% | 15% |
| client, load | 3.67 | 11.3 | 149 | 14% | 1% | 0% | 73% | 1% | 1% | 11% |
| client, kernel | 2.03 | 2.43 | 47.4 | 0% | 31% | 0% | 0% | 5% | 0% | 65% |
| client, other | 4.85 | 6.85 | 84.2 | 26% | 55% | 0% | 0% | 11% | 3% | 5% |
| metadata, metadata | 1.35 | 0.28 | 6.91 | 63% | 17% | 0% | 0% | 9% | 2% | 9% |
| metadata, kernel | 0.62 | 1.14 | 20.2 | 0% | 50% | 0% | 0% | 5% | 0% | 45% |
| metadata, other | 1.98 | 5.02 | 44.4 | 26% | 54% | 0% | 0% | 14% | 1% | 5% |
| storage, storage | 3.59 | 1.46 | 37.1 | 41% | 13% | 21% | 0% | 11% | 7% | 7% |
| storage, kernel | 2.36 | 2.98 | 104 | 0% | 27% | 30% | 0% | 5% | 0% | 38% |
| storage, other | 4.01 | 2.24 | 66.9 | 24% | 57% | 0% | 0% | 13% | 1% | 4% |

| Per file | Packets in | Out | Out, by cause | KiB out | Disk writes | KiB to disk |
| --- | --- | --- | --- | --- | --- | --- |
| client | 26.5 | 26.6 | to storage, data 11.0; to metadata, data 8.4; to storage, bare ACK 4.7; to metadata, bare ACK 1.7; to storage, SYN or FIN 0.6; to metadata, SYN or FIN 0.2 | 214 | 0.00 | 1.41 |
| metadata | 15.9 | 17.9 | from metadata, data 10.1; from metadata, bare ACK 3.4; to storage, data 2.2; to metadata, data 0.8; to metadata, bare ACK 0.5; to storage, bare ACK 0.5; from metadata, SYN or FIN 0.3 | 18.6 | 0.02 | 0.51 |
| storage | 20.8 | 18.5 | from storage, data 14.6; from storage, bare ACK 2.7; from storage, SYN or FIN 0.6; to map, data 0.3; to map, bare ACK 0.1; to metadata, data 0.1; to metadata, bare ACK 0.1 | 152 | 50.0 | 388 |

| Server | Requests per file | By method |
| --- | --- | --- |
| storage | 10.8 | Append 9.10, ReadSegment 1.15, DeleteSegments 0.48, Ping 0.04 |
| metadata | 10.9 | WatchMap 2.15, Remove 1.13, Create 1.11, CommitStream 1.00, Rename 1.00, Lookup 0.88, PollSession 0.81, ReadFeed 0.77, GetInode 0.56, ReadDirectory 0.22, GetShardLoad 0.21, ReleaseGrants 0.15, ProbeLink 0.13, RenewLeases 0.12, ConfirmWriter 0.12, Prepare 0.09, Finish 0.09, FindUnreferencedSegments 0.07, OpenSession 0.07, CloseSession 0.05, FetchState 0.05, AddSegments 0.04, FollowJournal 0.04 |
| map | 0.44 | WatchMap 0.33, Heartbeat 0.09 |

| Per metadata server and second | Least | Median | Most | Most over median |
| --- | --- | --- | --- | --- |
| rpc_requests_total | 1,704 | 2,760 | 3,273 | 1.19 |
| metadata_mutations_total | 416 | 1,161 | 1,555 | 1.34 |
| metadata_queries_total | 108 | 198 | 1,378 | 6.95 |

### Why the last ones were last

All hosts had the same work, and there was no fault. The last ones were **slower machines**: other virtual machines took their processors.

| Client host | Verified at (s) | Files/s | p99 (ms) | Longest stall (s) | CPU test (ms) | Round trip (ms) | Busy | Steal | A thread waits for a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| host 141, median p99 | 330.72 | 83.4 | 107 | 1.94 | 12.6 | 3.80 | 38% | 16% | 24% |
| host 186, high p99 | 331.41 | 83.2 | 1,745 | 24.5 | 11.8 | 1.77 | 39% | 27% | 42% |
| host 203, high p99 | 330.79 | 87.8 | 789 | 23.0 | 14.7 | 3.23 | 57% | 19% | 55% |
| host 180, high p99 | 333.15 | 82.8 | 717 | 17.4 | 12.9 | 6.80 | 54% | 34% | 73% |
| host 200, high p99 | 332.15 | 83.0 | 646 | 13.8 | 13.3 | 1.68 | 43% | 22% | 41% |
| host 144, last | 335.67 | 81.3 | 625 | 13.6 | 18.6 | 6.51 | 45% | 41% | 69% |
| host 139, last | 334.17 | 82.4 | 202 | 4.58 | 15.9 | 3.54 | 57% | 18% | 55% |
| host 145, last | 333.36 | 81.8 | 369 | 8.63 | 12.1 | 3.24 | 42% | 36% | 55% |
| host 176, last | 333.25 | 82.3 | 221 | 3.89 | 11.4 | 1.72 | 39% | 23% | 38% |

| Calls above 1 s | Count | Hosts | Longest (s) | At (s) | Its host meanwhile: busy, steal | The server host with most steal |
| --- | --- | --- | --- | --- | --- | --- |
| shared_list | 101 | 33 | 3.36 | 232 | host 186: 25%, 68% | host 12: 52% |
| list | 88 | 8 | 2.85 | 227 | host 186: 28%, 70% | host 12: 53% |
| write | 52 | 4 | 3.14 | 215 | host 186: 20%, 74% | host 7: 45% |
| mkdir | 50 | 8 | 2.83 | 227 | host 186: 30%, 69% | host 12: 53% |
| read | 42 | 9 | 3.49 | 231 | host 186: 26%, 68% | host 12: 52% |
| rename | 19 | 4 | 1.98 | 237 | host 186: 26%, 67% | host 12: 49% |
| shared_rename | 9 | 4 | 2.97 | 236 | host 186: 26%, 68% | host 12: 49% |
| unlink | 8 | 3 | 1.97 | 237 | host 186: 27%, 67% | host 12: 49% |
| stat | 7 | 2 | 1.13 | 262 | host 200: 20%, 75% | host 24: 50% |
| create | 6 | 4 | 1.11 | 37.1 | host 203: 81%, 10% | host 1: 47% |

For 15 of the 16 types of call, the longest came while its own host lost 65 to 75% of its time; the other host was 81% busy. No single call took more than 3.5 s.
The stall of 24.5 s is a task's verification, about 110 calls in a row, on a host that had fallen behind. The median host's p99 was 107 ms.

### Beyond the capacity

At 21,000 files/s, client hosts were 95% busy or stolen, and the servers stayed half idle. The rate rose from 6,355 to 15,608 within 20 s of the measurement. Half of the hosts had
finished 14 s after the last arrival, 90% after 28 s, and the last, with 54% steal, after 65 s. A listing of the shared directory took 2.2 s at the median and up to 35 s. `GetInode` rose
from 0.6 to 1.5 requests per created file, so an overloaded mount also sends more.

## One machine, e19df872

4 metadata servers, 6 storage nodes and 8 mounts on 32 Xeon vCPUs, saturated for 30 s. **Compilers used 70% of the machine,** so only the costs per file are representative.

| Item | Value |
| --- | --- |
| Time; limit | 12,904 files in 30 s; 2.5 s for three replicas at the disk's 1,038 MiB/s |
| Produced, verified and deleted, after the last arrival | 1.2, 1.5 and 2.4 s |
| Create to close: p50, p99 | 43, 228 ms |
| Tasks' time | `stat` 52%, name changes 31%, `write` 9%, `open` and `read` 6% |
| The machine | 87% computing, 1% sending, 1% disk code, 10% steal, no idle time |
| CPU time and context switches per file | Mounts 4.9 ms and 178; their callers 1.4 and 149; storage nodes 2.4 and 43 |
| Per file | 70 packets, 12 appends, 47 disk writes, 414 KiB to disk |

## What to change

Machines were busy, and the tail is the busiest of them, so each needs less to do:

1. **Client hosts:** 378 context switches per file between mounts and callers. A quarter of a mount's samples are wake-ups and switches. Cached `stat` calls are 24% of the tasks' time.
2. **Packets:** 65 per file, against 27 needed, cost 15 of the 35 ms. Fourteen are bare acknowledgements. Epochs, polls, feed reads and load samples are 4 of the shards' 11 requests.
3. **Journal batches** take 10 ms, where a round trip and a sync take 3.4. Name changes are 48% of the tasks' time.
4. **Disk writes:** 50 per file for 9 commits.
5. **The shared directory's listing** is the slowest call, and the first to collapse.

## Full size again, d1b69087

This build answers cached calls from a table, has cheaper frames, and splits earlier. It ran on other machines of the same sizes, with five failure domains. Each column is one saturated run of 20 s, with 20 tasks per host.

| | e19df872 | d1b69087 |
| --- | --- | --- |
| Files/s; times the limit of 71,000 | 14,876; 4.8 | **19,256**; 3.7 |
| Create to close: p50, p99 (ms) | 33, 133 | 29, 144 |
| Steal of client hosts: median, most | 8%, 58% | 7%, 65% |
| Verified after the last start: 50%, 90% and the last of the hosts (s) | 1.0, 1.7, 3.0 | 1.7, 3.6, 4.3 |
| CPU ms per file: mount, its caller, shard, storage node | 10.6, 2.7, 1.2, 2.8 | 6.5, 2.0, 0.8, 2.3 |
| The tunnel and kernel threads of all hosts | 11.5 | 9.8 |
| Client hosts: busy, idle, steal | 68%, 19%, 13% | 61%, 26%, 13% |
| Storage hosts: busy, disk pending, idle, steal | 37%, 3%, 49%, 11% | 41%, 3%, 46%, 11% |
| Metadata hosts: busy, idle, steal | 42%, 47%, 11% | 40%, 47%, 12% |
| Sending, as a share of client, storage and metadata cores | 13%, 14%, 20%, without virtual sockets | 17%, 18%, 24% |
| Tasks' time: name changes, `write`, `stat` | 50%, 14%, 22% | 60%, 15%, 11% |
| `stat`; `create`; `write`: p50 (ms) | 2.2; 18.5; 7.6 | 0.4; 16.2; 6.5 |
| A journal batch: mean (ms) | 12.1 | 11.7 |
| Packets; disk writes per file | 56; 41 | 51; 39 |

The last hosts again had 47 to 65% steal time. Client hosts are now a quarter idle, so 20 tasks no longer saturate them: **tasks mostly wait for journal batches,** which did not get faster.
A change waits for the batch in progress and then for its own, which waits for the slowest of three hosts. The slowest client hosts still manage only 52 to 90 files/s, against a fair share of 208 at the target.

### Failures under load

12,000 files/s were offered, or 62% of the saturated rate, because the slowest hosts already fell behind. Hosts were cut off 20 s apart, and each cut took 1 to 2 s to apply.

| Lost | A host's longest call on a file: median, 90% of hosts (s) | Target | The median host's p99 in intervals of 2 s |
| --- | --- | --- | --- |
| A host with 8 storage nodes | None among its 100 slowest calls | 3 s | 66 to 101 ms, as before |
| A metadata host | **4.2,** 4.7 | 3 s | Up to 220 ms, and below 100 after 16 s |
| The rest of that failure domain: 14 storage hosts, 6 metadata hosts, two etcd members and a map server | **6.8,** 7.6; listings 7.9, 8.9 | 5 s | Up to 715 ms, and about 105 after 15 s |

No call failed on the 95 client hosts that reported, and the promise checker found no violation in 43,726 calls. The run was ended before the last host, which had 60% steal time in the previous run, had deleted its files.
So there is no merged report, and the consumers' final checks did not run. After the domain's loss, detection took up to 2.2 s, and the four takeovers whose logs were kept 1.4 to 4.3 s. A successor waits for 4,000 sessions, and that part was not profiled.
Two shards also moved without a fault, one because its server lost packets and one because it was slow.

**A slow client stalled everyone's `rmdir`.** Throughout that run, `rmdir` and `mkdir` in the two most popular parents stalled on most hosts at once, for 1.5 to 3.5 s every few seconds. The first guess, a lock held during a revocation,
failed to reproduce with a paused mount. The likely cause is that the early split had split those parents: a `stat` of a split directory delays removals of subdirectories for about three of its passes, and a slow client's passes are long.
`mkdir` and `rmdir` no longer count toward an early split. That was not run at full size, and a directory that splits for another reason still has this weakness.

## Five minutes with encryption, 99140f22

The same sizes on other machines, with default settings, which now encrypt. One saturated run of 300 s, after 35 s of warm-up, with 20 tasks per host. It is a closed loop,
so a slow host takes less work; the target's fixed rate of arrivals is harder. No call failed, no shard moved, no client was evicted, and the promise checker found no violation in 105,115 calls.

| Item | Value |
| --- | --- |
| Time; limit | 5,854,240 files in **300 s**, or **19,514** files/s. The limit is 82 s, counted as above from the storage hosts' network: 3.6 times less |
| Mounted: 50%, 90% and the last of the client hosts | 9.1, 11.4 and 17.3 s, against 8.3, 10.2 and 12.5 without encryption on the first run's machines |
| Produced, after the last start | 0.5, 1.1 and 2.2 s |
| Verified | 0.7, 1.4 and 3.0 s: a long tail of 1.5 s |
| Deleted | 2.3, 2.3 and 4.0 s |
| Create to close: p50, p99 | 29, **126** ms. The worst 10 s had 15,188 files/s and a p99 of 187 ms |
| `create`; `write`; `stat`; `rmdir`: p50, p99 (ms) | 16.5, 73; 6.5, 30; 0.5, 10; 29, **583** |
| Longest stall; feed lag at p99 | 9.5 s; 99 ms |
| Client hosts: computing, sending, disk, idle, steal | 46%, 16%, 0%, 27%, 11% |
| Metadata hosts | 17%, 25%, 0%, 48%, 10% |
| Storage hosts | 15%, 18%, 10%, 48%, 9% |
| What tasks wait for | Name changes 61%, `write` 14%, `stat` 11%, `read` 5%, listings 5%. A journal batch takes 12.2 ms, and one replica's append 1.35 |
| CPU ms per file: mount, its caller, shard, storage node | 6.7, 2.2, 0.8, 2.3 |
| Why the last ones were last | The hosts with the highest p99, 258 to 357 ms, had 41 to 49% steal time. The last to finish had 77% for a moment near the end. The median host's p99 was 112 ms |

The longest calls of 13 of the 15 types that exceeded 1 s came in seconds 146 to 150, while metadata hosts lost 55 to 68% of their time to other machines.

**The stalls of `rmdir` have not ended.** Its p99 and that of `mkdir` were 583 and 533 ms, against 198 and 298 in the first long run at 8,000 files/s, and each host had such calls above 1 s.
Besides the shared directory, one directory with 154 entries split, probably the most popular parent. So the delay of removals in a split directory remains the suspect, and is still not reproduced.

**What stands in the way** of 20,000 files/s at 100 ms is waiting, since every kind of host is at least a quarter idle. A name change takes 17 ms, of which a journal batch is 12, where a round trip and a sync take 4.

## More vCPUs for clients, 0385055a

This build overlaps journal batches, lets the kernel cache directories for 50 ms, and has the new [link counts](bugs/link-count-of-a-split-directory.md). It ran on 119 client hosts of 4 vCPUs, 48 storage hosts of 2 and 39 of 3,
and 32 metadata hosts of 3: 798 vCPUs. These machines were about a quarter slower than the previous ones, judged by the tunnel's CPU time per packet.

| Run | Files/s | Create to close: p50, p99 (ms) | Busy: client, storage, metadata hosts | Steal of client hosts: median, most |
| --- | --- | --- | --- | --- |
| 14 tasks per host, 20 s | 15,113 | 33, 151 | 50%, 62%, 41% | 15%, 70% |
| A step from idle to 20,000: seconds 10 to 15 | 15,827 | The median host: 170, 1,233 | 75%, 76%, 46% | 8%, 61% |
| The same run, seconds 45 to 50 | 19,870 | The median host: 61, 256 | 63%, 72%, 49% | 8%, 53% |

- **The storage hosts were too small.** In the step, an append took 6 ms inside the node instead of 1.4, and a journal batch 25 to 63 ms. Hosts of 2 and of 3 vCPUs answered a handshake equally fast: p99 24 and 26 ms in the closed loop, and 51 in the step.
- **Smaller shares did not save the slow client hosts.** Eight hosts with over 30% steal time verified 16 to 49 files/s of their 168, and the last finished over a minute late.
- **Overloaded mounts made it worse.** `GetInode` rose from 0.5 to 1.4 per file, mostly at the shared directory's partitions. The suspect was the fetch of a directory's times when a path takes over 200 ms to resolve. That delay is now 2 s, which did not help: see below.
- **Fewer kernel requests did not save CPU time here.** Context switches per file fell from 341 to 229, but a mount still used 2.1 times the CPU time of its host's tunnel.
- **Overlapped batches showed no gain:** 12.9 ms against 12.2, at 0.40 batches per file against 0.24.
- `rmdir` and `mkdir` had a p99 of 209 and 382 ms, against 583 and 533, and two calls above 1 s in 20 s. The shared listing's p50 fell from 174 to 129 ms, at a lower rate.

Failures, with 14 tasks per host and about 14,000 files/s. No call failed, no client was evicted, and the promise checker found no violation in 15,252 calls.

| Lost | The median host's longest call on a file (s) | Where the time went |
| --- | --- | --- |
| A storage host | 0.7, as without a fault | |
| A metadata host | **10.3** | The successor had 50% steal time. From its assignment on, it received 15,000 to 33,000 packets a second instead of 4,000, as all clients connected. Its recovery took 4.6 s, and the whole takeover 7.5 |
| The rest of that domain, with the map leader | **5.1** | About 2.3 s for a new leader, 0.7 s until it marked the servers down, takeovers of 0.8 to 1.8 s, and the sessions |

## Five minutes at a fixed rate, 5f5b0117

This build also has fewer packets per connection and per epoch, and no longer gives directories an attribute timeout. It ran on 112 client hosts of 4 vCPUs with 36 mounts each, 80 storage hosts of 3 and 32 metadata hosts of 3: 797 vCPUs.
Each run started from idle with new mounts and directories, and the window begins at second 10. A snapshot was taken at second 110, and from second 210 on the job's files of 1 MiB or more were coded as 12+3 without a delay.
The runs at a fixed rate had no profile, so the division of the busy time is from a saturated run of 20 s on the same machines.

| | 20,000 files/s offered | 10,000 offered | 20 tasks per host |
| --- | --- | --- | --- |
| Verified files/s | **18,938** | 9,981 | 15,951 |
| Time; the limit from the storage hosts' network | 300 s; 75 s | 300 s; 39 s | 20 s; 4.2 s |
| Create to close: p50, p99 (ms) | 92, **3,523** | 26, **344** | 43, 211 |
| The median host's p99 in 10 s (ms) | 1,400 to 6,200 until second 80; then 183 to 358 | 77 to 131 | 149 to 176 in 5 s |
| Hosts that did not catch up; their abandoned tasks | 16; 47,087 | 1; 1,335 | |
| Mounted: 50%, 90% and the last of the client hosts (s) | 9.7, 11.7, 17.5 | 9.9, 12.3, 21.0 | 9.9, 11.6, 15.9 |
| Verified or abandoned, after the last arrival | 2.7, 14.7, 25.8 | 0.7, 2.2, 31.6 | 5.0, 8.7, 9.8 |
| Client hosts: busy, idle, steal | 65%, 22%, 12% | 36%, 48%, 17% | 36% computing, 14% sending; 31%, 19% |
| Storage hosts: busy, disk pending, idle, steal | 61%, 5%, 19%, 15% | 42%, 3%, 42%, 14% | 20% computing, 24% sending, 9% disk code; 3%, 29%, 17% |
| Metadata hosts: busy, idle, steal | 49%, 39%, 13% | 36%, 51%, 14% | 18% computing, 22% sending; 43%, 16% |
| CPU ms per file: mount, its caller, shard, storage node | 9.0, 2.6, 1.0, 3.3 | 8.6, 2.8, 1.3, 3.9 | 7.8, 2.3, 1.0, 3.1 |
| The tunnel and kernel threads of all hosts | 11.4 | 15.3 | 12.1 |
| A journal batch; one replica's append: mean (ms) | 29.7; 3.9 | 9.4; 1.4 | 17.1; 2.2 |
| `create`; `write`; `stat`: p50 (ms) | 49; 20; 1.2 | 14; 6.7; 0.5 | 23; 10; 0.5 |
| `mkdir`; `rmdir`; the shared listing: p99 (ms) | 5,201; 1,082; 43,755 | 357; 191; 1,023 | 566; 505; 919 |
| Tasks' time: name changes, `write`, `stat`, `read`, listings | 40%, 5%, 45%, 2%, 4% | 51%, 14%, 21%, 6%, 4% | 64%, 16%, 7%, 7%, 5% |
| Packets; requests at shards, per file | 60; 9.4 | 60; 8.5 | 55; 7.8 |
| Calls that the promise checker judged, without a violation | 44,459 | 76,979 | |

No call failed, no client was evicted and no shard moved. The snapshots took 2.8 and 0.7 s. With coding, the storage hosts were 4 points busier, and the median host's p99 at 10,000 files/s stayed at 85 to 101 ms.

### Why the target is missed

**The network alone takes the latency limit.** `network-floor` makes TCP handshakes in the pattern of a small file: one with a shard, three at once for its journal, and three at once for each write. Only kernels answer them.
On the idle cluster, two runs of 12,000 samples had a p50 of 16 ms and a p99 of **94 and 96 ms**. That is no strict bound, because EpochFS avoids slow storage nodes and hedges, and the script does neither.

**The last hosts were last because of steal time.** At 10,000 files/s:

| Steal of a client host | Hosts | Their p99 (ms): median, most | Longest stall (s) |
| --- | --- | --- | --- |
| 0 to 10% | 38 | 88, 144 | 3.6 |
| 10 to 20% | 39 | 108, 200 | 3.3 |
| 20 to 30% | 17 | 161, 415 | 9.7 |
| 30 to 40% | 11 | 361, 7,013 | 161 |
| 40 to 60% | 7 | 403, 1,359 | 33 |

For each of the 16 types of call that exceeded 1 s, the longest came while its own host lost 43 to 68% of its time.

**At 20,000 files/s the cluster lacks CPU time.** It needs 25.7 ms per file, or 514 of about 680 vCPUs that steal time leaves. The tunnel's one thread was at 0.65 to 0.78 cores on the median host of each role.

### What the product adds

| Finding | Evidence | State |
| --- | --- | --- |
| **An overloaded client host does not recover** | The 16 hosts had 10 to 49% steal time, and nine of them verified only 30 to 96 files/s with thousands of tasks in flight. With 20 tasks, hosts with 33 to 39% verified 104 to 120. One core of one machine verified 183 files/s with 10 tasks and 137 with 200 | Open. `GetInode` stayed at 1.35 per file against 0.55, so the longer delay before fetching times was a wrong or insufficient guess: `stat` took 2.2 s at p99 there |
| **Probes feed an overload** | One shard had both the job's directory and the shared one. For the first 40 s it got 3,800 to 6,300 `ProbeLink` and up to 2,400 `ConfirmWriter` requests a second, half of its load, and its batches took 200 to 600 ms. Each probe has 9,000 bytes each way, and each retry opens a connection | Bounded by c777b99b; see the last section |
| The shared directory split late | It had 7 partitions after 10 s and until second 38, and 39 in the end. Meanwhile the same shard split the job's directory, which is only read, and that got 11 partitions | Open. A shard makes one split at a time, and partitions never merge |
| A backlog enlarges the shared directory | `ReadDirectory` rose from 0.33 to 1.46 per file, and a listing's p50 from 0.13 to 1.1 s | Follows from the others |

### Failures at 90% of the saturated rate, 63c7c4d5

14,400 files/s were offered on the same machines, with five failure domains. No call failed, no client was evicted, and the promise checker found no violation in 36,636 calls. Four client hosts did not catch up, so the merged p99 was 0.5 to 1.2 s throughout.

| Lost | A host's longest call on a file: median, 90% of hosts (s) | The median host's p99 in 2 s | Takeovers (s) |
| --- | --- | --- | --- |
| A storage host | None among its 100 slowest calls | 96 to 116 ms, against 112 before | |
| A metadata host | **2.0,** 2.5 | Up to 130 ms, and below 100 after 8 s | 0.44 |
| The rest of that domain, without the map leader | **5.8,** 9.9 | Up to 713 ms, and about 120 after 18 s | Five of 0.8 to 1.3. One server got two shards, and the second took 3.1 |

The rate was back 6 s after the domain's loss. Four shards also moved without a fault: one because its server lost packets, one because it was slow, and two back to those servers.
The successor in the previous run's takeover of 7.5 s had 50% steal time, and that of the 0.44 s had 1%, so the two do not show a gain.

## Bounded probes, c777b99b

One pair of runs used the same layout on other machines: a step from idle to 20,000 files/s for 80 s, without the promise checker, with a metadata host lost at second 69. **The older build ran first, on machines that had never been used,** which may account for part of the difference.
Both have relays on. No call failed and no client was evicted.

| | Its parent, 3606dfe6 | c777b99b |
| --- | --- | --- |
| Verified files/s, from second 5 on | 16,063 | **19,913** |
| The same in seconds 10 to 15 | 5,810 | 19,522 |
| Create to close: p50, p99 (ms) | 289, 3,842 | 85, **1,011** |
| The median host's p99 in seconds 50 to 55 (ms) | 5,184 | 267 |
| `ProbeLink` a second in seconds 2 to 20: all servers, the busiest one | 11,852; 7,063 | 2,737; **337** |
| The same in seconds 20 to 40 | 18,462; 4,423 | 4,364; 369 |
| `ConfirmWriter` a second at the busiest one, in seconds 2 to 20 | 2,120 | 299 |
| Times that a server was marked down without a fault; shards moved without one | 3; 4 | 0; 1, for packet loss |
| The lost host's takeover (s) | 4.2 | 2.1 |
| The median host's longest call on a file around that loss (s) | 18.7, with its backlog | 5.1 |
| Tasks unfinished 3 s after the last arrival | 34,388 | 5,422 |
| Steal of client hosts: median, most | 8%, 24% | 5%, 42% |

So the probes had been half of an overloaded shard's requests, and had made healthy servers fail. The rate is now reached within 10 s. The p99 is not, because client and storage hosts are 70 to 80% busy.
While it worked off its backlog, the older build verified 24,000 to 26,000 files/s for 15 s, so these machines have that capacity in all.

## Five minutes again, e499d2ad

This build has the changes of `overloaded-hosts.md`. The layout is that of 5f5b0117, on other machines and Linux 7.3. Each run started a new cluster, and stepped from idle to 20,000 files/s.
Both had an hourly schedule, a snapshot after about 100 s, which took 1.2 and 2.9 s, and coding of the job's large files as 12+3 in the last 100 s, which coded 23 and 16 GB.

The first run has no verdict of the promise checker: its host lacked `libaio`, so the checker's threads failed, and its three killed mounts were evicted after the job. The run was repeated for that reason.
An attempt in between began before the servers listened, and ran no job.

| | 5f5b0117 | First run | Second run |
| --- | --- | --- | --- |
| Verified files/s | 18,938 | **19,944** | **19,268** |
| Create to close: p50, p99 (ms) | 92, 3,523 | 51, **1,393** | 52, **1,896** |
| Files/s in seconds 10 to 20 | | 18,912 | 20,047 |
| The median host's p99 in 10 s (ms) | 183 to 6,200 | 110 to 434 | 101 to 365 |
| Hosts that did not catch up; their abandoned tasks | 16; 47,087 | 6; 7,476 | 11; 25,234 |
| Longest stall: the median host, the worst (s) | | 9.6, 222 | 12.6, 344 |
| Steal of client hosts: median, most | 10%, 49% | 11%, 35% | 10%, 71% |
| Client hosts: busy, idle, steal | 65%, 22%, 12% | 60%, 27%, 13% | 60%, 28%, 12% |
| Storage hosts: busy, steal; metadata hosts | 61%, 15%; 49%, 13% | 59%, 12%; 45%, 12% | 58%, 13%; 45%, 12% |
| CPU ms per file: mount, its caller, shard, storage node | 9.0, 2.6, 1.0, 3.3 | 7.9, 2.4, 0.9, 2.9 | 8.0, 2.4, 0.9, 3.0 |
| The tunnel and kernel threads of all hosts | 11.4 | 10.3 | 10.6 |
| A journal batch; one replica's append: mean (ms) | 29.7; 3.9 | 16.5; 2.3 | 18.5; 2.6 |
| Requests at shards; `GetInode`; `ReadDirectory`, per file | 9.4; 1.35; 1.46 | 7.9; 0.73; 0.38 | 8.0; 0.77; 0.34 |
| Packets per file | 60 | 54 | 55 |
| Calls that the promise checker judged, without a violation | 44,459 | No verdict | 65,053 |

The machines differ, and the bounded probes came in between, so no gain can be assigned to one change. No call failed, no shard moved, and no client of the job was evicted.

**Hosts now recover.** In the first run, 18 hosts had a p99 above 1 s around second 160, and the cluster then verified 20,400 to 22,200 files/s for 90 s. Only 6 were still behind at the end.

**The others lack CPU time.** A share is 179 files/s at about 14 ms each, or 2.5 of a host's 4 vCPUs. Of the 17 hosts that ended with a backlog, 14 had 20 to 71% steal time over the whole run.
The slowest then verify far less than their capacity, because their 36 mounts let all tasks [advance equally](overloaded-hosts.md#not-kept-an-order-for-hosts-with-many-mounts).

| Steal of a client host, second run | Hosts | Their p99 (ms): median, most | Longest stall (s) |
| --- | --- | --- | --- |
| 0 to 10% | 56 | 241, 721 | 37 |
| 10 to 20% | 43 | 438, 12,482 | 127 |
| 20 to 30% | 7 | 1,132, 19,059 | 271 |
| 30 to 40% | 3 | 5,872, 10,737 | 202 |
| 40 to 80% | 3 | 26,709, 130,460 | 344 |

**No host would meet 100 ms anyway.** On the idle cluster, `network-floor` had a p50 of 16 ms and a p99 of **108 ms**. Under load, a thread waited for a core for half of the time on the median client host and storage host.

Two things are unexplained. `rename` had a p99 of 3.3 and 6.3 s, against 0.6 and 0.7 for `create`. And in the second run, calls on many hosts took 4 to 8 s around second 145, while one metadata host lost about 60% of its time and kept its shard.

### Failures at 18,000 files/s

That is 90% of the highest rate above, on a new cluster with five failure domains on the same machines. Hosts were cut off at seconds 21, 43 and 68 of 120. The run verified 17,397 files/s, and ten client hosts did not catch up.
The promise checker found no violation in 38,696 calls, and the consumers' checks passed.

| Lost | A host's longest call on a file: median, 90% of hosts (s) | The median host's p99 in 2 s (ms) | Takeovers (s) |
| --- | --- | --- | --- |
| A storage host | None among its 100 slowest calls, which took 3.0 s or more | 137 to 265, against 193 before | |
| A metadata host | **15.2,** 16.2 | 161 to 195 during the stall, and up to 581 after it | The first did not end; then 2.1 |
| The rest of that domain, without the map leader | **9.1,** 13.4 | Up to 816, and 310 to 420 after 18 s | Six of 0.7 to 3.0 |

**The successor was the bottleneck.** The lost server was marked down within 2 s. Its successor had 37 to 57% steal time, and went from 2,300 to about 15,000 received packets a second as 4,000 clients connected, with 5% idle time.
After 10.5 s, the map server moved both its shards because clients could not reach it. Its log shows that it had not begun to serve the new one. The takeover of 7.5 s under 0385055a had the same two conditions.
The map server could avoid a successor with much steal time, or clients could connect more slowly. Neither is built.

One more shard moved because its server was slow. From 10 s after the last arrival on, a client host with a backlog had 72 to 90% steal time, and its sampler of 1 s ran only every 4 s. Its 36 mounts were evicted, which failed 82 calls with `EIO`.

## A twelfth of the size, 44942827

Eight client hosts, five storage hosts and five metadata hosts had the full size's load per host, at 1,430 files/s for 50 s. A file cost 6.9 ms in mounts, 2.0 in callers, 2.6 in storage nodes and 1.3 in shards, so this size does predict the costs.
It does not predict the tail: the p99 was 121 ms, and `rename` had 1.2 times that of `create`.

Wake-ups were the largest item of a mount, and no function of ours had 1%. Page faults were 11% of a mount and 21% of a storage node in the first 20 s, but only 2 to 3% after a minute, so the growth of the caches was left alone.

## Less work per file, ada8880e

The layout is that of 5f5b0117, with five failure domains. Both builds ran on the same machines, each time on a new cluster, without snapshots or coding. 0.3.0 ran first when saturated, and second in the other two pairs.
The idle network had a p50 of 15 ms and a p99 of **122 ms**. Two client hosts ran `perf` for 8 s of the new build's long run; one of them had been behind from the start.

| 20,000 files/s from idle, for 300 s | 0.3.0 | ada8880e | Target |
| --- | --- | --- | --- |
| Verified files/s | 19,601 | **20,003** | |
| Time; the limit from the storage hosts' network, counted as above | 300 s; 75 s | 300 s; 76 s | |
| Create to close: p50, p99, p99.9 (ms) | 47, 1,804, 11,409 | 36, **2,416**, 15,905 | A p99 of 244: missed |
| The median host's p99: in all; in 10 s from second 50 on (ms) | 302; 109 to 232 | 216; 84 to 184 | |
| Hosts that did not catch up; their abandoned tasks | 12; 23,259 | 6; 8,257 | None below 40% steal: missed, with four |
| Longest stall: the median host, 90%, the worst (s) | 10.2, 58.6, 298 | 10.2, 18.2, 330 | 3: missed |
| Mounted: 50%, 90% and the last of the client hosts (s) | 7.1, 9.8, 13.7 | 6.7, 8.7, 14.7 | |
| Produced; tasks arrive until second 310 | 310.7, 321.0, 332.6 | 311.8, 312.5, 337.6 | |
| Verified or abandoned | 311.2, 321.1, 332.7 | 312.0, 313.5, 337.7 | |
| Client hosts: busy, idle, steal | 60%, 28%, 12% | 54%, 33%, 13% | |
| Storage hosts: busy, disk pending, idle, steal | 57%, 4%, 26%, 13% | 56%, 4%, 29%, 11% | |
| Metadata hosts: busy, idle, steal | 45%, 43%, 12% | 44%, 44%, 11% | |
| CPU ms per file: mount, its caller, storage node, shard | 8.03, 2.44, 2.90, 0.88: 14.3 | 6.77, 2.07, 2.64, 0.82: **12.3** | 8: missed |
| The tunnel and kernel threads of all hosts | 10.4 | 10.3 | |
| A mount's wait for a core, ms per file | 80 | 31 | |
| `rename`; `create`; `stat`: p99 (ms) | 4,832; 784; 1,678 | 1,044; 956; 128 | 1.5 times `create`: **met,** with 1.1 |
| Tasks' time in private directories: `stat`, `rename` | 45%, 19% | 14%, 12% | |
| A journal batch; one replica's append: mean (ms) | 15.7; 2.3 | 13.1; 1.8 | |
| Packets per file | 53 | 51 | 40: missed |
| Feed lag, p99 (ms) | 172 | 174 | 200: met by both |
| Shards moved without a fault | 0 | 2: one for packet loss, and one back | |
| Calls that the promise checker judged, without a violation | 44,269 | 40,159 | |

Saturated with 32 tasks per host for 15 s, 0.3.0 verified 16,221 files/s and ada8880e 18,616, with 16% and 23% steal time on the client hosts. Both were still rising, and the long run then verified 24,747 files/s while it worked off its start.
So the highest rate is not established, and the target of 28,000 is not shown. In the new build's saturated run, client hosts spent 38% computing and 16% sending; storage hosts 22%, 23% and 9% in disk code; metadata hosts 18% and 25%.
Its tasks waited mostly for name changes (56% of their time), writes (15%), listings (11%) and reads (7%).

**Most hosts gained, and the merged p99 did not.** Three hosts got 2.7% of the offered files and stayed behind for the whole run, so they are that percentile. Two had 55 and 59% steal time. The third had 12%, but was 86% busy under both builds,
and verified 124 files/s instead of 67. The others that were behind at the end had 1, 27 and 352 tasks left.

| Steal of a client host | Hosts: 0.3.0, ada8880e | Their median p99 (ms) | Longest stall (s) |
| --- | --- | --- | --- |
| 0 to 10% | 55, 59 | 216, 190 | 26, 18 |
| 10 to 20% | 37, 35 | 510, 346 | 258, 281 |
| 20 to 30% | 14, 11 | 952, 505 | 168, 54 |
| 30 to 40% | 4, 4 | 5,344, 1,816 | 169, 101 |
| 40 to 60% | 2, 3 | 25,904 and 49,929; 1,980 to 95,563 | 298, 330 |

**The median host's longest stall has a second cause.** Around second 70, a metadata host lost 60% of its time. Calls of nearly all hosts to its shard took up to 12.7 s, until the shard moved for packet loss.
Both saturated runs had such a host too. Nothing moves load away from it sooner.

The mounts gained 16%, against about half on one machine with idle cores and no network delay (`caller-colocation.md`). They still switch 130 times per file, against 138. How many replies were colocated was not recorded.

### Failures at 18,000 files/s

Hosts were cut off at about seconds 25, 45 and 70 of 110, and each cut took 2 to 3 s to apply. No call failed, no client was evicted, and the promise checker found no violation in 6,615 and 28,721 calls.

| A host's longest call on a file: median, 90% of hosts (s) | 0.3.0 | ada8880e | Target |
| --- | --- | --- | --- |
| A storage host | None among its 100 slowest calls, which took 1.1 s or more | The same, at 2.1 s or more | 3 |
| A metadata host; its takeover | 2.4, 2.6; 0.49 | 2.6, 3.0; 0.40 | 3: met |
| The rest of that domain; five takeovers | 4.5, 5.2; 0.8 to 2.0 | **5.5,** 6.6; 0.7 to 1.6 | 5: missed |
| Verified files/s; hosts that did not catch up | 17,902; 5 | 18,344; 3 | |

**These runs show no gain from [the wait at other shards](failover-herd.md).** The successors had 3% and 13% steal time, so neither run had the condition of the 15 s under e499d2ad. The gain for a starved successor is only simulated.
In the new build's run, a sixth shard moved for packet loss 1 s after the domain's, which may be the additional second. One more moved later, as did one of 0.3.0.
Seven storage nodes of one host with 1% steal time were marked down 15 s after the domain's loss. Their logs were not kept, and the cause is unknown.

### What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| The p99 and the longest stall | A fixed share on hosts whose capacity is below it, and starved metadata hosts | The two paragraphs above |
| 8 ms per file | 109 kernel requests, each of which an exact answer needs, and their wake-ups | `caller-colocation.md`, `handler-cost.md` |
| 40 packets | About 36 carry the job's messages, and TCP adds about 8 acknowledgements | `packets-per-file.md` |
| 28,000 files/s | 22.6 ms per file with the tunnel would need 633 of the 700 vCPUs that steal time leaves | The first table |
