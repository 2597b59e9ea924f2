# The cost of a path walk, and the event loop on its caller's core

## Problem

A file of the main job takes 109 kernel requests, and cost a lightly loaded mount 7 to 8 ms. A trace of every request at `44942827` gave, per file:

| Requests | Saturated | Lightly loaded | Why |
| --- | --- | --- | --- |
| Getattrs from the [reply table](reply-table.md) | 57 | 54 | One for each directory of each path, and one for a file |
| The same, after a read of the caller's path | 12 | 15 | A `stat` below a directory that other clients change |
| Lookups from the table | 7 | 7.5 | Files have no timeouts |
| Getattrs in their handler | 5.6 | 7 | Mostly the first one after the mount's own change of the directory |
| Lookups in their handler | 9 | 9.6 | The first use of each name |
| Others | 18 | 19 | |

The callers blocked 104 to 109 times per file, and a lightly loaded mount 101 times. So each request woke two idle cores. A file system with no back end
shows what that costs on this machine, a 32-vCPU EPYC virtual machine with Linux 7.3 and a load average of 100 to 180 from other work. One run each, in microseconds per request:

| The server | Round trip | Its CPU time | The caller's |
| --- | --- | --- | --- |
| Blocks in `read`; in `epoll_wait` | 77; 77 | 28; 30 | 29; 28 |
| The same with `SCHED_FIFO`; `SCHED_BATCH`; `SCHED_IDLE` | 62; 70; 72 | 23; 27; 28 | 24; 25; 26 |
| Polls | 24 | 24 | 6 |
| Pins itself to the caller's core | 135 | 52 | 32 |
| That, with `SCHED_IDLE` | 12 | 6 | 6 |
| That, with `SCHED_IDLE` only during the reply | 13 | 8 | 5 |
| Moves there without staying pinned, and the same | 51 | 22 | 9 |
| **That, with a `sched_yield` after the reply** | 18 | 11 | 6 |
| Both processes confined to one core: the limit | 12 | 6 | 6 |

So epoll costs nothing, and the wake-ups cost 2.3 ms of a file in the mount and as much in its callers. Pinning alone is worst: the kernel wakes the caller on another
core, because the server is running on its own. It makes an exception for a core that runs only `SCHED_IDLE` threads.

## The kernel stack instead of the path

A permission check and a `stat` send the same getattr, and only the second needs current times. The mount used to read the caller's path, which took
`process_vm_readv`, two `readlink` calls and a `poll`, about 28 us. It could block on the caller's `mmap_lock`, so a receiver thread had to do it, and each miss in that thread's millisecond woke one more core.

`/proc/TID/stack` has the frame `fuse_permission` exactly for a permission check. It takes 12 to 17 us, needs no lock of the address space, and also decides paths with links, `..` and submounts.
The mount first reads `/proc/TID/syscall`, which proves that the thread has blocked, so that the stack is that of this request. The table lost its rules about paths, and the event loop no longer
defers a query. A read-only mount without root cannot read stacks, so its handler still reads the path.

## Colocation

After three table hits of one thread, and 2 ms without another caller, the event loop reads that thread's core and moves there. It then has `SCHED_IDLE` during each reply,
and between consecutive hits. The caller preempts it, sends its next request and blocks, and the loop reads that without having slept. The mount changes nothing of a caller.

| Hazard | Answer |
| --- | --- |
| The caller computes, or another thread takes the core | A timer thread restores the policy within 2 ms. If a request was waiting, colocation stops for 100 ms |
| The move waits behind another thread | After 0.5 ms it stops too. The timer ends the move |
| New threads inherit a mask or a policy | The loop is pinned only during the move, and runs no handler with `SCHED_IDLE` |
| Data should move in parallel with the caller | It ends 12 replies after the last hit of a walk |
| A host without an idle core already keeps both threads together | It does not start if they share a core |
| A loop that [polls](polling.md) for servers gains nothing | A reply that had to wait then pauses it for 10 ms |
| Leaving `SCHED_IDLE` needs `CAP_SYS_NICE` | Without that, nothing is colocated |

The first version had [three faults](bugs/event-loop-held-by-a-real-time-thread.md) beside real-time threads and an operator's settings.

## Results

36 mounts and their callers on 4 vCPUs served 240 files/s, with the servers on 4 others. The variants alternated, in three runs of 9 s. Other work changed all times by up to half, so the counts are more reliable.

| Variant | Mount, ms per file | Callers, ms | The mount's sleeps per file | Median verification of a task, ms |
| --- | --- | --- | --- | --- |
| `44942827` | 5.08; 4.75; 5.27 | 2.07; 2.05; 2.28 | 93; 103; 101 | 47; 46; 50 |
| The stack | 4.60; 4.13; 3.12 | 2.24; 2.01; 1.63 | 88; 97; 101 | 45; 40; 32 |
| And colocation, with the policy restored after each reply | 4.00; 3.50; 2.52 | 1.20; 0.99; 0.82 | 17; 17; 15 | 26; 23; 16 |
| **And kept between hits** | 2.42; 2.09; 2.70 | 0.86; 0.73; 0.98 | 15; 14; 16 | 14; 13; 17 |

The second row also has some unrelated changes. With a third of one job's 36 mounts on each of the first three builds, they used 6.42, 5.77 and 4.29 ms per file.
The last step saves two changes of the policy and a yield for each hit. It took a warm `ls -lR` from 1.81; 1.71; 1.84 s to 1.31; 1.27; 1.18 s, against 2.70; 2.56; 2.81 s without colocation.
Five other comparisons of that step on the main job gave between a gain of 18% and a loss of 11%, so its gain there is not established.

Starting after one hit, or after 0.3 ms without another caller, colocated up to a tenth more replies, with no measurable gain.

Beside 4, 8 and 16 busy processes on 8 vCPUs, a `stat` took 134 to 152, 120 to 150 and 149 to 184 us on average, against 359 to 410, 217 to 592 and 106 to 162 before.
The slowest took 11 ms instead of 8. The check for a shared core was added because of the last case.

A saturated mount has no single caller, so only the stack helps it. On an idle 32-vCPU machine, three alternating runs of 8 s gave 1,800; 2,705; 2,808 files/s at 8.5; 6.8; 6.8 ms, against 1,867; 2,331; 2,534 at 8.8; 7.6; 7.4.
The first pair had 6 to 9% of steal time. In the last pair, which had the least, the first version of colocation made everyday jobs slower: `tar x` took 5.2 s instead of 3.6, `rm -r` 1.4 instead of 0.9,
and `ls -lR` 1.5 instead of 1.2. The event loop already polled for those. The pause and the kept policy were added for that reason.

With those, `dd6048f7` alternated with a build that never colocates, on an idle machine and on tmpfs. Everyday jobs neither gain nor lose there, except perhaps the last:

| Seconds | Never | Colocation |
| --- | --- | --- |
| `tar x` | 3.99; 3.54; 4.37; 4.26 | 3.86; 3.48; 3.97; 3.82 |
| `git clone` | 2.74; 2.54; 2.76; 2.97 | 2.76; 2.36; 2.83; 2.61 |
| `ls -lR` | 1.59; 1.32; 1.43; 1.74 | 1.46; 1.46; 1.40; 1.41 |
| `du` | 0.25; 0.23; 0.25; 0.28 | 0.25; 0.25; 0.26; 0.26 |
| `rm -r` | 0.95; 0.82; 0.94; 1.01 | 0.96; 0.93; 0.92; 0.91 |
| `git status` | 0.17; 0.17; 0.16; 0.21 | 0.18; 0.18; 0.21; 0.18 |

The gain needs idle cores. When other work saturated the 4 vCPUs, about 1% of the replies or fewer were colocated. That also prevented a repetition of the first table with the pause and the bounded move.
No run had a network's round trip, which makes the tasks of one mount overlap more often.

## What is left

In a saturated mount, waking the callers is 26% of the CPU time, the stack 6%, `/proc/TID/syscall` 6%, reading requests 7%, and the handlers of lookups and getattrs 10%. None of these designs was built:

| Design | Why not |
| --- | --- |
| A colocated receiver thread for each caller | `/dev/fuse` has one queue, so a thread that waits for it takes the other threads' requests, or is woken by each. [io_uring](fuse-over-io-uring.md) has a queue per core, but is off by default |
| One receiver thread that moves from caller to caller | A move costs about 50 us, and a series of hits is 4 requests on average. A saturated machine also has few idle cores |
| A receiver thread instead of the event loop on the caller's core | Each of a file's 28 other requests would then wake two cores instead of none |
| Timeouts for the attributes of the root and other unchanged directories, which would remove 38 requests | A walk can start in such a directory and send no request. The kernel's timeout starts when the caller runs, and stops in a suspended host, so [a stale window remains](directory-timeouts.md#why-attributes-have-no-timeout) |
