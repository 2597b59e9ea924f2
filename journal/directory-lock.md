# The kernel's lock on a shared directory

## Problem

A saturated main job stalled for 3.5 to 7 s without a fault. The long samples were verifications, not writes: in one run
the longest of each took 7.4 s and 0.9 s.

The kernel holds a directory's lock exclusively through each create, rename and unlink, with their lookups and their
commit. It takes the lock shared for each lookup of an uncached name and each `getdents`. A verification in the shared
directory does that 30 to 45 times, and waits each time for the changes that are queued. Once the lock is saturated, the
128 tasks of a closed loop collect there: 45 waits for 40 changes of 3 ms are 5 s.

## Options

Commit `8b0f28a` has the variants. They were switched every 5 s on a running cluster with 8 mounts, on an idle 32-vCPU
machine with Linux 6.18. Runs 1 and 2 were on tmpfs, in opposite orders, and run 3 on disk. The rate rose during each run,
and a queue outlasts a switch, so compare neighbouring rows. The gate's first interval, in parentheses, inherited a queue.

| Design | Longest stall, s | Files/s |
| --- | --- | --- |
| Before | 2.2; 1.9; 7.4 | 3,672; 5,128; 3,768 |
| Permission checks fetch no times | 1.5; 1.8; 2.2 | 4,043; 5,186; 2,859 |
| And the request queue of `mount-fairness.md` | 1.7; 1.2; 3.8 | 3,696; 4,955; 2,605 |
| And reply threads | 2.6; 1.1; 3.4 | 4,498; 4,901; 3,490 |
| And a gate that admits two changes | (2.8) 1.3; 0.48; (1.5) 0.50 | 4,502; 4,602; 3,930 |
| The same, without a prefetch for readers | 0.74; 0.47; 0.57 | 4,437; 4,704; 3,368 |
| A gate that admits one change | 0.69; 0.44; 0.44 | 4,541; 4,640; 3,758 |

**The gate** gives a contended directory no attribute lease, so each call sends a getattr before it takes the lock. The
mount reads the call from `/proc`, loads its names, and holds a change there until no other is in the kernel's queue.
A reader then waits for one change at a time.

Two guesses were wrong:

- Loading the names outside the lock was to shorten each change by a round trip. The shared-directory case fell instead,
  from 1,973 to 2,138 files/s to 1,644 to 1,987 (six alternations of 1 s on disk). Without a lease, the kernel's permission
  checks under the lock are requests too. Between machines the balance may differ; that was not timed.
- A faster mount was to empty the queue. Reply threads did not (`mount-threads.md`).

The gate also moves the waiting from readers to creates, whose p99 is the main job's limit: in run 2 it was 55 to 166 ms
without the gate and 200 to 260 ms with it. (Both include the verifications above 150 ms.)

## Decision

The gate admits one change, prefetches nothing for readers, and starts only when 32 consecutive changes come from 14
threads, where a create already waits for about 50 ms. A sustainable load and the shared-directory case do not reach that.
The price is that readers still wait behind a shorter queue: the longest stall was 2.2 s in one run on a machine with other work.

## The gate with zero timeouts

The stalls came back, at 1.3 to 5.4 s. A preloaded library recorded each system call of the load generator. No call took more than 0.55 s, so nothing was lost or
retried. A stall was one verification, and had two causes:

1. Before the reply table, the 128 tasks collected on whichever mount was slowest, and each of a verification's 120 calls took 25 ms there.
2. With the table, only verifications in the shared directory were slow. Their 28 lookups of new names took 150 to 290 ms each, and the other calls 1 to 8 ms.
   The queue was about 12 changes long: just below the gate's threshold of 14 threads.

That queue does not go away on a faster machine. A task spends about 3.5 commit latencies per file, so 128 tasks make 37 files per latency. A tenth of those make three changes each in the shared
directory, which is 1.4 per mount. So a closed loop saturates the lock, unless the rest of a task takes longer than its commits.

The gate's old cost was the loss of the directory's attribute lease, and no directory has one now. So it starts at three threads, after 14 changes instead of 48. Runs of 6 s on tmpfs
with 8 mounts, at a load average of 60 to 85 that changed the rate by itself:

| Gate | Longest verification, s | p99 of create to close, ms | Files/s |
| --- | --- | --- | --- |
| From 14 threads, one change admitted | 5.8; 5.6 | 275; 208 | 1,066; 1,239 |
| From 3 threads, one admitted | 0.99; 0.64 | 201; 81 | 1,492; 2,511 |
| **From 3 threads, two admitted** | 1.12; 0.53 | 131; 61 | 1,916; 3,685 |

A call that is already in the kernel's queue must not wait for an admission, because it may hold the lock. That phase lasted a fixed 32 changes. It now ends when a thread
makes its second change.

With twice the capacity offered, an admitted call needed more than the fixed 10 ms to reach its change, so admissions expired and the kernel's queue filled again. The timeout is now four
mean changes, and the reply table answers an admitted thread too. Together they took the p99 of a `stat` in the shared directory from 1,442 to 133 ms (one run each).

Admitting creates before renames and unlinks would lower the main job's p99, but only by moving the wait to calls that it does not time. It was not built.

## Directory times

A permission check and a `stat` send the same getattr, so each fetched outdated times, which waits for the directory's last
commit, often under the lock. The mount now reads the call's number from `/proc` when the times are outdated. A call that
returns no attributes is answered at once, without a lease, and the times are fetched in the background after 32 such
checks per partition. With a fetch at the first check, on a loaded machine, the mean getattr fell from 1.29 to 0.62 ms, and
getattrs rose from 3.8 to 4.4 per file (one run each). A `stat` below the directory still waits for the fetch.

## Not built

The commit stays under the lock, so one mount makes one change per commit latency in one directory.

| Idea | Why not |
| --- | --- |
| A node per thread for the directory | Replacing its entry breaks `getcwd`, inotify and the mounts below it |
| Reply `ESTALE`, commit, and hold the restarted call in its path walk | That walk can fail or end elsewhere, after the change has taken effect |
| The same with a durable prepare, which the restarted call commits | A listing holds the lock while it waits for a prepared name, whose commit needs the lock |
| Answer a create's lookup with `ENOENT`, without the shard | `/proc` does not show whether a lookup is for the last component |

## The remaining stall

The saturated main job's longest sample stayed at 0.8 to 1.3 s. The guess was a task with a file of 16 MiB. A load generator that timed the parts of each verification showed otherwise.
These are single runs of 6 to 12 s on disk. Their steal time of 19% about doubles every time, so only the proportions count.

| Verification, ms | Median | p99 | Longest | Its listing; 80 `stat` calls; reads | Its files, KiB |
| --- | --- | --- | --- | --- | --- |
| 128 tasks: in a task directory | 411 | 680 | 749 | 70; 553; 125 | 76 |
| In the shared directory | 767 | 1,741 | 1,794 | 31; 1,652; 109 | 186 |
| 64 tasks: in a task directory | 139 | 227 | 242 | 8; 182; 51 | 333 |
| In the shared directory | 179 | 434 | 443 | 8; 394; 40 | 644 |
| 128 tasks, no shared directory | 271 | 459 | 514 | 36; 390; 87 | 117 |

So the longest sample is no pause, but 80 queued calls, and the shared directory doubles it. A closed loop of 128 tasks at 2,250 files/s has a mean task of 455 ms, whatever the file system does.

## Two mounts with five times the p99

Two saturated mounts on 8 vCPUs had a p99 from create to close of 790 ms, against 145 in 0.2.0, and the gate was suspected. With all processes on five cores and 128 tasks, it was 0.9 to 1.9 s, while a create
outside the shared directory took at most 0.1 s. These are single runs of 8 s with one switch each, on a machine with other work:

| Variant | p99 (ms) | A change's request in the shared directory (ms) | A turn of the event loop (ms) |
| --- | --- | --- | --- |
| Unchanged | 1,376 | 12 to 24 | 1.2 to 2.8 |
| Without the gate | 1,032, and a verification of 15 s | 15 to 17 | 1.7 to 2.0 |
| Without the barriers, which is incorrect | 1,434 | 8 to 11 | 1.3 to 2.6 |
| The rename barrier runs during the commit | 814 | 10 to 12 | 1.9 to 2.2 |
| Batches of 6 requests instead of 32 | 333 | 5 | 0.6 to 0.7 |
| The same, and new requests are received before each start | 275; 298 | 7 to 9 | 0.8 to 0.9 |
| Batches of 8, and the barrier during the commit | 312 | 5 | 0.8 |

So the guess was wrong: the gate only decides who waits. The lock was the bottleneck of the whole job. A change under it needs about ten turns of the event loop: two to five requests, the commit's two messages,
and up to five polls of the rename barrier, which took longer than the commit. The contended directory's own flow did not help, because all of a turn's requests start before the next poll.

| Change | Cost |
| --- | --- |
| While four requests on contended directories are running, a batch has 6 requests. The queue then forms in `RequestQueue`, where those go first | 1 to 3% more CPU time per file, in four pairs that ran at the same moment with batches of 4 and 10 |
| A file's rename in a contended directory drains the walks during its commit. Its request takes 5 ms instead of 8 | New walks wait for that commit, for at most 100 ms |

| Three alternating runs, with batches of 4 from three requests | Before | Both changes |
| --- | --- | --- |
| Create to close: p99 (ms) | 1,443; 1,057; 1,376 | **233; 263; 225** |
| Its median | 47; 35; 43 | 64; 84; 76 |
| Files/s | 502; 578; 495 | 482; 405; 442 |

That loss of rate is above the measured cost, and the machine's speed varied as much. The final limits are milder for that reason: batches of 6 from six requests gave 361 and 197 ms at 490 and 598 files/s, around 889 ms at 552.
With batches of 6 from four requests, which is the present rule, f94ee39f had 367; 375; 451 ms at 390; 369; 331 files/s, and 44942827 had 1,317; 1,267; 1,887 ms at 352; 418; 275. That pair includes other changes.
The same ratio would take 790 ms to about 220, so 145 is probably missed. Neither the eight vCPUs nor the eight mounts on disk were measured here.
With 32 tasks, as on each pair of eight mounts, one pair of runs went from 85 to 66 ms.

The median rises because the tasks that waited for the lock now compete for the event loop, and its queue is the new p99. Only less work per request lowers that.
Letting admitted calls pass the early barrier, and polling throughout the commit, made no measurable difference.
The commit "Try three more ways to shorten the hold of a directory's lock" has those two and the extra receipt of requests; the next one reverts it.
