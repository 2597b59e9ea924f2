# When an event loop polls

## Problem

At 556 files/s on 24 storage nodes and 32 mounts, a file cost 21.6 ms of CPU time with polling and 5.7 ms without, at
the same p99. The rule of `commit-latency.md` started to poll after 4 ms of closely spaced operations. One task of eight
files lasts 30 ms, and independent arrivals at a shard often stay dense for 4 ms by chance.

Polling pays only where a caller's rate is limited by its own round trips. Such a caller leaves almost no long interval,
and continues for seconds.

## Options

The variants alternated on one running cluster, switched through shared memory, on an otherwise idle 32-vCPU virtual
machine. The three cases on the right ran for 1.5 s through 8 mounts, and the main job for 3 s. The cluster was new, so
page faults raise every CPU figure: without polling it was 6.5 to 8.8 ms here, not 5.7.

| Rule | CPU per file at 556 files/s, ms | Appends/s | One caller, files/s | Shared directory, files/s |
| --- | --- | --- | --- | --- |
| After 4 ms | 19.2; 20.8; 24.1 | 2,066; 2,070; 2,068 | 378; 437; 413 | 1,796; 2,186; 2,456 |
| **After 100 ms; a long interval counts four times** | 8.1; 7.6; 9.4 | 1,631; 1,903; 2,209 | 465; 449; 505 | 2,054; 2,434; 2,789 |
| The same, for at most 3 concurrent operations | | 2,189; 2,186; 2,356 | 469; 454; 434 | 1,546; 1,653; 1,344 |
| Never | 6.5; 7.2; 8.8 | 1,459; 1,299; 1,104 | 324; 318; 234 | 1,492; 1,406; 1,351 |

The second and third rules are identical for one appender, so the difference between their rates is noise.

The first plan was to poll only for a sequential caller. The third row shows why not: the shared directory, where eight
mounts each wait under the kernel's lock, loses all that polling gives it.

The saturated main job on tmpfs cost 3.6, 3.2 and 3.0 ms per file with the old rule, 3.0, 3.3 and 3.0 with the new one, and
2.8, 2.7 and 2.9 without polling. Its runs of 2 s varied too much to show a difference in rate.

## Cost

A burst shorter than 100 ms runs at the speed of the last row. Between the light and the saturated load, a process whose
operations are never 1.5 ms apart still polls if the machine has idle cores; that range was not measured.

## Under a high load

The rule above excluded a process with more than 24 operations, or with a mean duration over 2 ms, because they were thought to
share their wake-ups. They do not: the saturated main job made 100 context switches per file on a machine that was 40% idle.
A create passes about nine wake-ups, and waking an idle vCPU costs the sender 10 us too. The limit on the duration also
sustained itself, since a process that blocks is slow.

Removing both limits gained little at first. `BusyWaiter` polled only while `/proc/loadavg` showed no more runnable threads than
cores, and it showed more although 11 cores were idle. The probable cause is that Linux has dequeued a blocked thread lazily since
6.12. Averaging 16 samples did not help. The check now reads the idle time from `/proc/uptime`.

The variants alternated in random order on one cluster, 8 to 13 times for 0.5 s, with 8 mounts on Linux 7.3. Other work used
about five cores. Commit `1764819` has most of the switches.

| Files/s | Disk, run 1 | Disk, run 2 | Disk, run 3 | tmpfs |
| --- | --- | --- | --- | --- |
| The old rule (run 1), or no polling | 3,799 | 4,289 | | 4,877 |
| No limits; the mean number of runnable threads | | 4,896 | | |
| **No limits; the idle time** | | | 4,960 | 6,315 |
| No check of the machine | 5,508 | 6,215 | 4,819 | |

The 45% of the first two runs overstates the gain: the disk serves half a second at a rate that it cannot sustain. Whole runs
of 20 s on an idle machine, whose disk took only 720 MiB/s, gave 3,461; 3,285; 3,057 files/s against 2,840; 2,498; 2,801,
together with Linux AIO. Private directories gained nothing there, and their CPU time rose from 0.82 to 1.22 ms per file.

So polling trades the target for CPU time against the rate: on tmpfs, servers and mounts use 3.1 ms per file with it and 2.5 without.

| Also tried | Files/s | Unchanged |
| --- | --- | --- |
| Polling without `sched_yield`; with it | 2,611; 3,550 | 2,936 |
| `SCHED_FIFO` for the mounts' event loops | 2,635 | 3,430 |
| `SCHED_FIFO` for all event loops, which needs a privilege and can starve a small host | 4,155 | 3,430 |
| Nice -15; a time slice of 0.1 ms, for all event loops | 3,363; 3,353 | 3,430 |

Eight identical variants gave 3,149 to 3,680 files/s, so differences under a tenth are noise.

## Only for a latency-bound caller

With the rule above, the saturated main job cost 13 to 16 ms per file on an idle EPYC machine. At 1,300 files/s that is 18 cores: one for each
server and mount, whatever its work. The same job cost 7.2 ms on a machine that was too busy for polling.

A server cannot tell the callers apart. On a fast disk, a node under the main job has fewer than two appends in progress, as under one
sequential writer. A client can, so it now polls only with at most two operations in progress, and marks its requests meanwhile. Servers poll
only for marked requests. A shard passes the mark on to its journal's nodes; a node does not, or servers could keep each other polling.
The mark uses the header's error code, which requests left at 0 and 0.2.0 ignores. So a client of 0.2.0 no longer makes a server poll.

The variants alternated in random order on one cluster, two or three times for 0.55 s in each of three runs, on an idle 32-vCPU EPYC machine with
Linux 6.18, on disk. Commit e19df872 has the old rule; here it was emulated by counting every request. CPU time is that of servers and mounts.

| Rule | Appends/s | CPU per append, ms | Shared directory, files/s | CPU per file, ms |
| --- | --- | --- | --- | --- |
| Any dense requests | 1,020; 1,344; 1,628 | 2.9; 2.9; 2.5 | 1,256; 1,325; 1,405 | 7.9; 7.8; 8.9 |
| **Marked requests, two operations** | 1,294; 1,638; 1,541 | 3.3; 2.6; 2.8 | 1,091; 1,178; 1,168 | 4.7; 4.3; 4.2 |
| The same, four operations | | | 1,093; 1,144; 1,057 | 4.8; 4.4; 4.7 |
| Never | 997; 1,140; 1,080 | 1.1; 0.9; 1.0 | 1,101; 1,126; 1,146 | 4.6; 4.4; 4.4 |

One writer keeps its gain. The shared directory, with eight threads on each of eight mounts, loses 12% of its rate and saves 45% of its CPU time.
The guess that a limit of four would keep it polling was wrong: its mounts did not poll under the old rule either, only its servers.

In those runs a server still needed 100 ms of marked requests. That was removed, because `tar` spreads its requests over all servers.

### The main job under the new rule

By the runs of the previous section, polling could be worth a third of the main job's rate. So six rules alternated in random order under the saturated job,
on `7a8eb2dd` with switches, on a 32-vCPU EPYC machine with Linux 6.18. Each figure covers three periods of 0.6 s on tmpfs, or two of 1.2 s on disk.

| Who polls | tmpfs, files/s | CPU per file, ms | Disk, files/s | CPU per file, ms |
| --- | --- | --- | --- | --- |
| Every process, for any dense requests | 1,115; 1,296; 1,609 | 11.1; 11.6; 10.6 | 962; 848; 2,189 | 12.7; 11.8; 9.1 |
| Only mounts, for those | 1,722; 1,125; 1,292 | 9.6; 12.4; 10.6 | 1,070; 890; 1,623 | 10.8; 11.2; 8.9 |
| Shards, for those | 1,677; 1,230; 1,149 | 9.5; 10.1; 10.2 | 1,028; 902; 1,552 | 10.4; 10.8; 8.6 |
| Shards and storage nodes, for those | 1,584; 1,292; 1,528 | 10.5; 10.3; 9.9 | 1,028; 943; 1,222 | 10.4; 10.7; 10.5 |
| **Marked requests, two operations** | 1,248; 1,698; 1,534 | 10.4; 8.6; 9.0 | 1,070; 867; 1,565 | 10.2; 11.3; 8.3 |
| None | 1,760; 1,255; 1,227 | 8.6; 10.1; 9.8 | 1,054; 968; 1,449 | 10.2; 10.2; 8.5 |
| Steal time, % | 14; 19; 20 | | 25; 29; 13 | |

**Steal time makes the rates inconclusive.** The last two rules should behave alike under this load, yet differ by up to 41%. The first rule used more CPU time than the
new one in all six samples, by 4 to 35%. It had the highest rate in the two samples at the end, once by 35%, so a gain on a host without steal time remains possible.
No rule was clearly better, so the new one stays. Minutes later, without steal time, it gave 2,360 files/s on tmpfs and 2,150 on disk, at 7.2 to 7.4 ms per file.

## Bursts, and a busy mount's receiver threads

A warm import of pandas and SciPy sends 73,000 requests, and took 5.5 s longer than on the local disk. On the same machine a file system with no back end answered a request
in 53 to 60 us if its thread blocked, and in 21 us if it polled. So the mount was not polling. Python computes between its bursts of calls, and each such interval costs four times its length in credit.

The variants alternated in random order on one cluster on tmpfs, switched through shared memory, on an otherwise idle 32-vCPU EPYC machine with Linux 6.18.

| The event loop polls after a call of a burst | Import, s | Its mount's CPU time, s | 32 MiB read in calls of 4 KiB, s | `ls -lR`, s |
| --- | --- | --- | --- | --- |
| Never | 7.85; 6.29; 7.60 | 3.4; 2.8; 3.6 | 0.38; 0.30; 0.37 | 1.07; 0.93; 1.09 |
| **For 100 us** | 5.97; 5.76; 6.34 | 3.5; 3.3; 3.5 | 0.36; 0.27; 0.32 | 0.94; 0.95; 1.02 |
| For 200 us | 6.56; 4.76; 6.83 | 3.9; 2.8; 4.1 | 0.32; 0.24; 0.31 | 1.01; 0.94; 1.07 |
| That, and a receiver thread for 100 us | 5.82; 5.86; 6.65 | 3.2; 3.7; 3.9 | 0.35; 0.29; 0.34 | 1.13; 0.96; 1.16 |
| For 500 us, and a receiver thread for 200 | 6.08; 5.19; 6.70 | 3.8; 3.3; 4.2 | 0.30; 0.32; 0.38 | 1.00; 1.00; 1.30 |

The import gains a fifth, and the read a tenth. The listing had credit already. The first guess, that a receiver thread served the import and slept, was wrong: the last two rows gain nothing more.
With 8 mounts at 200 files/s, a file cost 9.9; 10.0; 8.6 ms of CPU time without the rule, and 8.8; 13.3; 9.3 with it and a polling receiver thread. Those runs of 4 s cannot exclude a cost of a tenth.

Under the saturated main job, a receiver thread slept whenever the kernel's queue was empty, although the caller that it had just answered was about to send again.
Each row but the first includes the fourth row above. The runs lasted 4 s, at a steal time of 0.1, 7.8 and 2.5%.

| A busy mount's receiver thread polls | Files/s | CPU per file, ms | 16 imports at once, s |
| --- | --- | --- | --- |
| Never, and no rule for bursts | 2,280; 1,444; 2,130 | 8.1; 8.7; 7.2 | 15.3; 15.2; 16.3 |
| Never | 2,354; 1,420; 1,990 | 7.9; 8.8; 7.6 | |
| **For 30 us** | 2,550; 1,766; 2,348 | 7.4; 8.1; 7.3 | 14.0; 14.9; 14.3 |
| For 100 us | 2,600; 1,496; 2,316 | 7.8; 9.0; 7.3 | |
| For 30 us, and the event loop despite overlapping calls | 2,534; 1,632; 2,292 | 7.4; 8.3; 7.4 | |

That is 8 to 24% more files/s at no more CPU time. A second series, on another machine, did not confirm it. Its steal time of 9 to 23% moved the rate by a factor of four:
548; 2,062; 1,262 files/s without polling and 542; 1,046; 706 with it. So a loss on a host that withholds that much CPU time is not excluded.

Waking the caller is 58% of a receiver thread's samples, so that series also added a thread after 8 or 3 consecutive requests instead of 32. The main job gave 1,374; 2,334; 788 and 684; 1,352; 1,196 files/s.
Sixteen listings at once took 5.6 to 6.5 s with every variant in the two runs without steal time. The threshold stays.
