# Why eight mounts stop near 4,000 files/s

## Problem

The goal is 7,000 files/s through 8 mounts on 32 vCPUs. The saturated main job made 3,700 to 4,200 on Linux 6.18, with a
third of the machine idle. **No design below raised that reliably, so none was kept.** Commit `92ccca3` has them all.
`EPOCHFS_VARIANT` names a file with a 32-bit mask, which every process maps.

## Roofline

At 7,000 files/s, a mount's event loop has 1.14 ms per file, and the machine 4.57 ms. On tmpfs they use 1.73 and 4.8 ms:
mounts 1.75, shards 0.57, storage nodes 1.24, and the callers 1.25. So even a fully busy machine would make about 6,600
files/s. Moving work between threads cannot reach the goal; requests or wake-ups must go.

| Share of a saturated event loop | Linux 6.18 | Linux 7.3, with other work |
| --- | --- | --- |
| Waking callers (`fuse_request_end`) | 29% | 22% |
| The rest of writing replies | 8% | 7% |
| `tcp_sendmsg`, with the receive path of loopback | 13% | 12% |
| Reading `/dev/fuse` | 5% | 5% |
| `tcp_recvmsg`; `epoll_wait` | 2%; 1% | 3%; 3% |
| Outside system calls | 37% | 40% |

Reading a caller's system call from `/proc` is about 1%. The only function of ours above 1% is `Bytes::Copy`. A file took 6.6 getattrs
on Linux 6.18 and 3.9 on 7.3, at similar rates; the cause was not established.

## Method

Intervals of 2.5 s in a fixed order were useless: the unchanged code gave 2,420 to 4,694 files/s on tmpfs, as the host's steal
time and the cluster's age changed. The variants then alternated in random order on one cluster, 5 to 10 times each for 0.3 to 1.5 s,
without the first fifth of each interval. The shared directory's queue outlasts such an interval, so a change that only shortens
that queue is underrated.

| Run | Machine | Storage |
| --- | --- | --- |
| A, B | Otherwise idle, Linux 6.18 | tmpfs |
| C | The same | Disk |
| D | Other work, Linux 7.3 | tmpfs |
| E, F | Otherwise idle, Linux 6.18, about 20% steal | tmpfs; disk |

Two more runs show nothing: one had a load average of 250, and in the other a write to the disk took 100 ms.

## Options

| Design (mask), files/s | D | E | F | Event loop; mount, ms per file in D |
| --- | --- | --- | --- | --- |
| Unchanged | 5,182 | 1,479 | 1,600 | 1.31; 1.36 |
| A thread writes replies, woken for three at once (`8`) | 4,473 | 1,893 | 1,696 | 1.21; 1.67 |
| A polling thread writes replies and sockets (`44`) | 4,778 | 1,442 | 1,474 | 0.97; 2.08 |
| Output after 6 requests, not 32 (`2`) | 5,070 | 2,012 | 1,703 | 1.36; 1.40 |
| Requests on a shared directory go first, also without the gate (`20`) | 5,194 | 1,964 | 2,076 | 1.32; 1.37 |
| The gate admits two changes (`10000`) | 4,964 | 1,322 | 1,744 | 1.29; 1.35 |
| Mounts, shards and nodes always poll for 400 us (`3800`) | 6,077 | 2,225 | 2,942 | 1.11; 1.19 |

The first guess was that an event loop under 1 ms per file would raise the rate. It got there, and the rate fell.
Nice -15 for the event loops and separate threads for replies and sockets showed no gain in the runs with a fixed order.

Polling looked like the answer, and became `LoadPollPolicy`: poll while the loop works for a share of the time and a tenth of the
cores is idle. A quieter host did not confirm the gain:

| Design (mask) | Files/s in A; B; C | Mean create, ms | CPU of mounts and servers, ms per file |
| --- | --- | --- | --- |
| **Unchanged** | 4,219; 4,225; 3,700 | 2.2; 2.6; 4.7 | 3.6; 3.5; 3.6 |
| Always poll (`3800`) | 3,719; 4,500; 3,893 | 1.6; 1.9; 3.5 | 5.2; 4.2; 4.6 |
| Poll from 40% of work (`80000`) | 3,575; 4,569; 3,950 | 1.5; 2.0; 3.7 | 4.9; 3.9; 3.9 |
| Poll from 25% (`40000`) | 3,606; 4,465; 4,060 | 1.5; 2.1; 3.8 | 5.3; 4.1; 4.3 |
| From 25%, without hedged appends (`40200`) | 3,734; 4,435; 3,965 | 1.7; 2.0; 4.5 | 5.0; 4.2; 4.5 |
| From 25%, with output after 8 requests (`40002`) | 3,984; 4,124; 3,901 | 1.4; 1.4; 3.3 | 4.8; 4.5; 4.6 |
| The same, with priority and the reply thread (`4002a`) | 3,756; 4,026; 3,717 | 1.1; 1.2; 3.1 | 5.1; 4.6; 5.1 |

Halving a create's latency on tmpfs did not raise the rate. Hedged appends have no measurable cost at saturation.

| p99 of each 1.5 s interval, ms | 3,200 files/s on tmpfs | 2,600 files/s on disk |
| --- | --- | --- |
| **Unchanged** | 7 to 10 | 21 to 36 |
| Output after 8 requests | 8 to 10 | 21 to 48 |
| And priority | 9 | 23 to 54 |
| And polling from 40% | 7 to 8 | 19 to 24 |

The last row costs 13% more CPU time. The first already costs 4.9 and 5.2 ms per file, more than at saturation; how much of that
is the polling of `polling.md` was not measured.

## The shared-directory case

It seemed to have regressed. On tmpfs at a load average of 60 to 75, two alternating runs of two intervals gave 1,193; 1,184; 1,432;
1,345 files/s for 0.1.0, and 4,590; 3,115; 1,410; 1,435 now. The two fast intervals had almost no wait for a core. A file now takes
1.4 to 2.4 getattrs instead of 1.1, and at equal rates 0.6 ms in shards instead of 0.3. An idle machine with a disk was not compared.

## With polling

Polling was kept later, once its check for spare cores worked (`polling.md`). Three designs were then timed again, in the runs of
that page. Commit `1764819` has them.

| Design (mask), files/s | Disk, run 3 | tmpfs |
| --- | --- | --- |
| Unchanged | 4,960 | 6,315 |
| Requests on the shared directory go first (`1`) | 4,529 | |
| Output after 12 requests (`512`) | 5,097 | |
| Both | | 6,657 |
| **No reply threads** (`2048`) | 4,860 | 6,871 |
| Incoherent entry timeouts for files (`4`), as an upper bound | | 7,548 |

The reply threads now stay off while directories change often. In `small-reads` on tmpfs, they gave 26,495 and 29,428 written
files/s against 30,861 and 33,358, and 54,240 and 59,173 read files/s against 49,902 and 44,644. A first pair, on memory that the
virtual machine had not used yet, gave 10,943 against 18,205 and 40,178 against 45,359.

Entry timeouts would gain about a tenth beyond that, and nothing while the disk is the limit. The rule of `directory-cache.md` covers
all of their races but one. If `rename(a, b)` uses a cached `a` after another client has moved it to `b`, the kernel finds one inode
under both names, and reports success without a request. Only another node id for `b` prevents that, and it detaches the bind mounts
on `b`. They were not built.

The lock of the shared directory bounds the rate too. Per file there, a mount holds it for three commits, about six lookups at the
shard, a revocation and 14 requests of the kernel. Without polling that is 24 ms, or 3,300 files/s for 8 mounts.

## Not built

| Idea | Why not |
| --- | --- |
| `FOPEN_NOFLUSH` | It is fixed at the open, and any descriptor can take a range lock later |
| Entry timeouts for files | Lookups are half of the requests, but see the gap in `mount-threads.md` |
| Fetch a listing in `opendir`, outside the lock | The first `readdir` would miss changes that ended before it |
| A thread that reads `/dev/fuse` | Reading is 5% of the loop, and a handoff adds a wake-up |
