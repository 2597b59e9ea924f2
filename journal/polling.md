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
