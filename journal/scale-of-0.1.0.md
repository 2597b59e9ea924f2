# The main job at the design size in release 0.1.0

These figures do not count under the present method (`lab-size-mounts.md`). Slow machines were left out, polling was
switched off, one directory was placed by hand, and the library clients shared connections.

The full layout had 76 machines for storage (4 vCPUs), 32 for metadata (3 vCPUs, two with 6), 50 or 56 for clients
(4 vCPUs, two with 8), and 2 for etcd and the map. Their hosts withheld up to 34% of their CPU time. `earlier-scale-runs.md`
describes the large layout. The growth runs used `main-job --clients N --mounts 0 --warmup 30 --seconds 30
--bench-options='--concurrency 64 --no-shared-directory'`.

## The main job

The main job runs through 4,000 library clients with three feed consumers. Latency is
from create to close, and the limit for p99 is 100 ms on many machines and 50 ms on one. The longest
stall includes the verification of a whole task. Churn means, in each minute: 200 epochs, 20
evictions of clients with write grants, 5 restarts of storage nodes and 6 changes of the data pool's
full flag. No run had a wrong answer.

| Full layout; files/s offered | Seconds | Files/s | p50, p99, p99.9 (ms) | Longest stall (s) |
| --- | --- | --- | --- | --- |
| **16,000, with churn** | 600 | **15,336** | 21, **87**, 136 | 2.1 |
| 18,500, with churn (56 client machines) | 40 | 17,395 | 27, 120, 201 | 1.8 |
| 20,000, with epochs half of the time (56 client machines) | 120 | 20,016 | 28, 149, 252 | 3.0 |
| 21,000, with churn; a storage machine is destroyed, then a metadata machine | 90 | 19,977 | 29, 149, 298 | 4.2 |
| 2,400 tasks in flight, with epochs half of the time | 80 | 25,192 | 33, 138, 195 | 1.4 |

**The target of 20,000 files/s for 10 minutes with a p99 of 100 ms is missed.** The cluster sustains that
rate, but the event loop of the shared directory's shard is then nearly always busy, and that shard has a
tenth of the files. In the 10-minute run, the p99 of each 30 s was 71 to 110 ms.

- With churn, 4 to 6% of the tasks end with `ENOSPC` while the flag is set.
- Beside each run, 100 or 112 mounts verify about 400 files/s, and the promise checker judges a history.
  No client or server without a fault was evicted or failed over.
- The loss of the storage machine, with 8 nodes, delayed a file by at most 1.8 s, and that of the metadata
  machine by 4.2 s. Before them, the p99 of each 5 s was 116 to 152 ms.
- The shared directory was created on a server with 6 vCPUs. The runs with 50 client machines leave out six
  that were slow in the other two. All processes had `EPOCHFS_BUSY_POLL=0`, because 8 nodes share 4 vCPUs.

| Cost of 200 epochs a minute, in alternating intervals of 10 s | Without | With | Target |
| --- | --- | --- | --- |
| Mean p99 at 20,000 files/s; six pairs (ms) | 146 (102 to 179) | 146 (121 to 163) | +10% |
| Files/s with 2,400 tasks in flight; four pairs | 23,372; 25,310; 26,048; 26,423 | 23,354; 25,387; 25,066; 26,577 | -3% |

The mean rates differ by 0.8%. The rate rose during that run, and against the mean of its two neighbors an
interval with epochs was about 3% slower, so the cost is not shown to be below the target.

| One machine, 1,112 files/s offered; three runs | Files/s | p50 (ms) | p99 (ms) | p99.9 (ms) | Longest stall (s) |
| --- | --- | --- | --- | --- | --- |
| 200 epochs a minute, 12 s | 1,106; 1,102; 1,112 | 24; 24; 23 | 99; 98; 91 | 141; 127; 124 | 0.19 |
| Churn, beside the checker, 24 s | 1,073; 1,070; 1,073 | 34; 36; 25 | 155; 162; 100 | 237; 232; 141 | 0.32 |

**The rate holds, but the p99 misses its target of 50 ms.** It varies with the disk: two other machines
of this type gave 63 and 67 ms, and one whose host was busy 106 ms. The disk serves 53,000 requests a second
for 17,000 commits, because each node gets too few appends to batch them. A third of those requests
write an inode, which ext4 does only without a journal, as it is here. With churn, the missing tasks
ended with `ENOSPC` while the flag was set.

## Growth

| Metadata servers | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| Storage nodes; clients | 75; 504 | 150; 1,008 | 300; 2,016 | 600; 4,042 |
| Files/s | 3,054 | 6,231 | 11,152 | 20,033 |
| p99 (ms) | 244 | 215 | 279 | 229 |

These runs use `--no-shared-directory` and 64 tasks in flight per client machine, on proportional
parts of the large layout, with an earlier version. The rate grows 6.56 times from 4 to 32; the target is 6.4. At 20,000
files/s, storage nodes used 79 cores, metadata servers 11 and clients 43.
