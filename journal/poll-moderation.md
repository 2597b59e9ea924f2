# Fewer wake-ups on a host that has fallen behind

## Problem

A client host with 36 mounts and a backlog never caught up (`overloaded-hosts.md`). Earlier attempts changed the order of the tasks, which leaves the work as it is.
A host catches up only if a file costs less with a backlog than the host can afford. It cost more.

## Where the work went

18 mounts and their callers ran on two cores, and the servers on three others. The counts cover whole runs, with their deletions.

| Per file | 18 tasks | 700 tasks |
| --- | --- | --- |
| CPU time of mounts; of callers (ms) | 5.4; 1.3 | 6.7; 2.1 |
| Lookups; getattrs in a handler | 9.4; 4.7 | 11.2; 5.0 |
| Replies from the table | 77 | 77 |
| Revocations; hedged appends | 1.12; 0.10 | 1.10; 0.08 |
| Context switches of mounts | 161 | 186 |

So expired entries, lost grants and retries explain little. The last row does. An overloaded server usually gets cheaper, because its queue forms batches. Here the queue is the *run queue of the callers*:
a mount has its own scheduling group and preempts them, so it serves one request for each wake-up, with caches that 700 threads and 17 other mounts have evicted.

## Design

The event loop sleeps between its polls, which moves the queue into the mount. That is free only if the callers would have waited for a core anyway. `PollModeration` measures that wait
as the time from an answered getattr of a directory to the same thread's lookup in it, which lies within one system call.

| Rule | Why |
| --- | --- |
| The interval is 75% of the mean step, and at most 16 ms | A step includes one interval. So without a run queue, the interval decays to nothing in under 2 s |
| The step must be 2 ms or more, and four threads must be active | Otherwise nothing is gathered |
| That must hold for every process. The first request of any other one ends the interval | A shell beside an overloading job would otherwise pay the interval for each request |
| A window in which receiver threads answered more requests than there were steps does not count | The event loop sees only a few steps then, and two requests around a receiver's reply would look like one slow step |
| A step counts only up to twice the wait for a core that the kernel reports | It also includes [the wait for a directory's lock](bugs/moderation-slowed-changes-of-directories.md) |
| A timer ends the sleep | The barriers poll with timers, often under a directory's lock |

The sleep covers the network too, so the mount also sends a tenth fewer packets. It answers a revocation or a page fault up to 16 ms later.

## Measurements

Fixed intervals showed the ceiling, with 400 tasks on 18 mounts, one run after the other:

| Interval | Files/s | Mount's CPU time per file (ms) | Its context switches |
| --- | --- | --- | --- |
| None | 268; 253 | 6.4; 6.8 | 181; 177 |
| 3 ms | 306 | 5.4 | 50 |
| 8 ms | 368 | 4.1 | 37 |

The machine's speed varied by a factor of 2 within minutes. So each of the following pairs ran at the same moment, with nine mounts and their callers on one core for each build, and the cores swapped between pairs.

| Load | Files/s without | With | Mount and caller, ms per file: without | With |
| --- | --- | --- | --- | --- |
| 200 tasks | 129; 214; 176; 178; 116 | **157; 277; 258; 273; 160** | 9.1; 5.7; 6.4; 6.5; 9.9 | 7.6; 4.4; 4.5; 4.3; 7.3 |
| 50 tasks | 132; 216 | 157; 199 | 8.9; 5.3 | 7.4; 5.6 |
| 9 tasks, which do not start it | 213 | 218 | 5.3 | 5.1 |
| 260; 300 files/s offered for 20 s, above the capacity | 92; 81 | **179; 179** | 5.8; 6.4 | 4.7; 4.7 |
| 260 files/s while the machine was fast enough | 228 | 220 | 3.7 | 3.6 |
| One mount and 32 tasks beside 16 busy loops, which do not start it | 340; 346 | 316; 402 | 2.6; 2.6 | 2.9; 2.3 |

In the overloaded pairs, the p99 from create to close fell from 3,272 and 7,114 ms to 346 and 413, and the longest verification from 9.6 and 25 s to 7.3 and 8.3.
Two earlier pairs at 250 files/s, beside compilers on the same cores, verified fewer files within their 20 s: 83 and 93 files/s against 128 and 105. Their CPU time in all was 2% higher and 20% lower.
Another process's 200 `stat` calls on an overloaded mount took 196 to 333 ms, against 86 to 169 without moderation. Without the rule for other processes, each of their requests would wait for an interval.
A first version, with half the step from 4 ms on, gained as much with 200 tasks, but hardly started with 100 tasks on 18 mounts.

## What remains

- Tasks still share the processor equally. Beyond the new capacity, all of them finish late, and no order helps without starving some (`overloaded-hosts.md`). So a stall of 3 s needs a host whose capacity is above its load.
- A mount with fewer than four threads gathers nothing. With 36 mounts, a host must therefore be over 100 tasks behind before this starts.
- Callers that wait for a core because of unrelated programs can be slowed by up to 60%, by calculation. The busy loops above did not cause that, because a woken caller preempts them.
- The load generator's `WorkerPool` starts threads under its mutex. On an overloaded host, 1,400 of its threads waited for that mutex, and late starts were most of its p99. It was not changed.
