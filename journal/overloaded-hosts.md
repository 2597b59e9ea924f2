# Client hosts that fall behind

## Problem

At the design size, 16 of 112 client hosts never caught up with their share of 20,000 files/s (`where-the-time-goes.md`). Each had 36 mounts and thousands of tasks in flight,
and some verified a third as many files as with 20 tasks. `GetInode` rose from 0.55 to 1.35 per file, so the guess was that an overloaded mount sends more requests.

## Method

Nine mounts and their callers were pinned to one core, as 36 share four cores there, and the servers ran on other cores, on tmpfs. The machine was an EPYC at a load average of 100 to 380,
so the times vary by 20% between runs, and only the counts are exact. "Saturated" is 12 tasks. "Overloaded" offers 800 files/s for 6 s, and counts until the backlog of about 550 tasks has ended.

## Three causes

**Entry timeouts ended within each call.** One step of a path walk takes 30 ms on such a host, so an [entry of 200 ms](directory-timeouts.md) served one `stat`. Each directory then needed a lookup again.
Only a handler can answer that, and the sweep read `/proc` for each recipient that had not run yet. An entry now lasts 100 times the delay of the step before its lookup, from 200 ms to 2 s.
That delay counts only up to its moving average, so one descheduled thread changes nothing. The sweep waits 1 s for the thread's next request before it reads `/proc`.

| Three alternating runs | Saturated: 4abff1aa | 399ccb0e | Overloaded: 4abff1aa | 399ccb0e |
| --- | --- | --- | --- | --- |
| Files/s | 204; 198; 211 | 219; 180; 216 | 165; 147; 148 | **202; 181; 219** |
| CPU time of mounts per file (ms) | 4.4; 4.4; 4.2 | 4.0; 5.0; 4.1 | 4.9; 5.4; 5.4 | 3.9; 4.4; 3.6 |
| The same for their callers | 1.1; 1.1; 1.1 | 1.1; 1.2; 1.1 | 1.7; 1.9; 1.9 | 1.6; 1.7; 1.4 |
| Lookups in a handler, per file | 9.6; 9.6; 9.5 | 9.6; 9.7; 9.5 | 20.8; 22.1; 22.5 | 11.2; 11.4; 11.1 |
| Getattrs in a handler | 4.9; 4.9; 4.8 | 4.8; 4.9; 4.8 | 5.9; 5.5; 5.6 | 6.9; 7.0; 6.9 |

So a backlog now drains at the saturated rate, instead of three quarters of it. The price: on such a host, a walk waits up to 2 s after another client's rename of a directory, or about as long as 15 calls.
The other changes below cannot act in this test, apart from one `lstat` less for each path that a mount reads, 12 per file.

**The guess about `GetInode` was mostly wrong.** With an unsplit shared directory, overload lowered it from 0.42 to 0.24 per file. With a split one it follows the number of partitions, because the `fstat`
of each `opendir` calls them all: 39 partitions are 0.5 calls per file. Two amplifiers were found by reading the code. Neither was timed alone.

| Amplifier | Change |
| --- | --- |
| A `stat` whose lookup below a directory took 2 s fetched that directory's times twice, from each partition | That fallback now covers only the read of the path and the lookups above the directory |
| A listing gave each partition an equal share of its page. The page ends where the largest partition does, and the next one reads all partitions again | Each split halves a share |

**Equal progress finishes nothing.** With more arrivals than capacity, tasks that share the processor equally all finish late (`mount-fairness.md`). `FlowQueue` prevents that once a mount has queued 128 requests.
With 3 mounts on 4 cores and twice their 643 files/s for 20 s, the last 10 s verified 824 and 697 files/s (one run). But 36 mounts would need 4,600 threads to reach that limit, and
their threads wait in the kernel's queues, not in the mounts'.

## Not kept: an order for hosts with many mounts

18 mounts on two cores got twice their saturated rate for 20 s. Each figure is one run, and the capacity drifted by up to half within a run.

| Design | Last 10 s, share of the saturated rate | Create to close: p99 (s) |
| --- | --- | --- |
| **Unchanged** | 33%; 40%; 29%; 25% | 3.5; 2.5; 4.1; 3.1 |
| An overload starts at 4 queued requests | 29% | 3.9 |
| Opens, reads, writes and flushes always wait while the kernel has unread requests, and start by rank | 95% | 9.9 |
| The same, but one for each turn of the event loop | 55% | 29.5 |
| The first of those two only while steps take 4 ms, and for at most 100 ms after the process's last other request (`c1553586`) | 58%; 50% | 14.4; 11.7 |
| The same for opens only (`bdee55e3`) | 20% | 1.3 |

The best one starves a process whenever another one keeps the kernel's queue filled. With the limits that prevent this, it gains half as much, and still triples the p99.
The last one only moves the delay from the writer to the verifier. None shortens the backlog much, because the order does not change the work. A real host has one mount or a few, and needs none of them.

A limit on the active threads was rejected by reasoning. A mount cannot tell its host's other mounts from unrelated programs that use all cores, and beside those its rate is proportional to its threads.

Less work for each request did help: see `poll-moderation.md`.

## `mkdir` in a split directory

Its stalls at the design size had not been reproduced with those of `rmdir` (`bugs/link-count-of-a-split-directory.md`), because that test used separate mounts for the two.
A delayed `rmdir` holds the kernel's lock on the parent, so a `mkdir` on the same mount waits as long. Four mounts each made and removed subdirectories for 10 s, while a fifth, which was stopped for all but 0.3 ms of each 100, called `stat`.

| Three alternating runs | 0.2.0 | 399ccb0e |
| --- | --- | --- |
| The longest `mkdir` (ms) | 1,534; 749; 1,343 | 59; 53; 64 |
| The longest `rmdir` | 1,534; 750; 1,342 | 66; 57; 69 |

So the fix for `rmdir` had already ended both.
