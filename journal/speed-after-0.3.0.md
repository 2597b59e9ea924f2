# Speed on one machine after 0.3.0

## Question and method

What did the changes from 0.3.0 (cafca7f1) to ada8880e gain together, fixes included, and what limits the rate now?
**All five targets are missed, and two everyday jobs became slower.** This entry does not separate the changes.

The commits alternated three times on an idle 32-vCPU EPYC machine with Linux 6.18, by [the manual's method](../docs/performance.md#method). Each used its own load generator.
The first version, 7c21f77, ran on disk after the main job of 0.3.0. Its CPU time is from `/proc/PID/stat` of its servers and mounts.

## The main job

| Figure | 0.3.0 | ada8880e | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| **On tmpfs, 30 s:** files/s | 2,707; 2,628; 2,526 | 3,119; 3,158; 3,065 | 1.19 | 1.5, missed |
| Worst 10 s: files/s | 2,440; 2,526; 2,310 | 3,058; 3,142; 2,966 | | |
| p50, ms | 10.4; 11.8; 12.1 | 10.0; 10.2; 10.7 | | |
| p99, ms | 65.5; 63.7; 67.6 | 46.1; 49.8; 45.1 | 0.70 | |
| Worst 10 s: p99, ms | 73; 69; 73 | 51; 54; 49 | | |
| Longest create to close, ms | 233; 155; 211 | 132; 170; 104 | | |
| Longest verification, ms | 1,096; 957; 991 | 699; 723; 616 | | |
| CPU per file, ms | 7.21; 6.77; 6.99 | 6.20; 5.90; 5.94 | 0.85 | 0.6, missed |
| Machine busy, % | 75; 67; 68 | 76; 73; 71 | | |
| Steal time, % | 0.1; 1.2; 1.5 | 0.2; 0.3; 1.0 | | |
| **On disk, 60 s:** files/s | 2,538; 2,354; 2,347 | 2,579; 2,589; 2,597 | 1.10 | 1.25, missed |
| Worst 10 s: files/s | 2,355; 2,137; 2,270 | 2,518; 2,488; 2,482 | | |
| p50, ms | 14.8; 16.2; 16.0 | 15.7; 15.5; 15.5 | | |
| p99, ms | 68.7; 82.3; 77.6 | 76.0; 72.9; 78.6 | 0.98 | 50 ms, missed |
| Worst 10 s: p99, ms | 85; 95; 91 | 85; 82; 100 | | |
| Longest create to close, ms | 245; 255; 687 | 247; 257; 226 | | |
| Longest verification, ms | 858; 1,252; 1,199 | 797; 812; 846 | | |
| CPU per file, ms | 6.87; 6.98; 7.10 | 6.43; 6.41; 6.30 | 0.92 | |
| Machine busy, % | 70; 65; 66 | 68; 67; 66 | | |
| Steal time, % | 0.1; 0.1; 0.3 | 0.1; 0.1; 0.1 | | |
| **2 mounts on 8 vCPUs, tmpfs, 10 s:** files/s | 877; 870; 914 | 948; 929; 926 | 1.06 | |
| p50, ms | 14.7; 15.3; 19.3 | 36.7; 36.2; 40.9 | **2.4** | |
| p99, ms | 893; 889; 742 | 150; 162; 157 | 0.18 | 145 ms, missed |
| Longest create to close, ms | 1,135; 1,120; 1,066 | 234; 249; 270 | | |
| Longest verification, ms | 1,198; 1,447; 1,723 | 1,253; 1,173; 1,107 | | |
| CPU per file, ms | 5.70; 5.71; 5.38 | 5.11; 5.25; 5.25 | 0.92 | |
| Steal time, % | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | | |

The first pair on disk differs by only 2%. The two slower runs of 0.3.0 on tmpfs had the most steal time, which flatters that ratio; the first pair gives 1.15.

7c21f77 reached 2,237; 2,359; 2,339 files/s on disk, at a p99 of 157; 146; 149 ms, with 4.41; 4.42; 4.45 ms of CPU time per file and 0.1; 0.4; 0.1% steal time.
So ada8880e has 1.11 times its rate and half its p99, for 1.45 times its CPU time.

## Everyday jobs

Seconds, from `bench/tools/time_jobs.py --run-count 1 --jobs write-4k tar ls rm-small git-status` at the end of each run. Steal time was not recorded for them.

| Job | 0.3.0 | ada8880e | Ratio of medians |
| --- | --- | --- | --- |
| Write 32 MiB in calls of 4 KiB | 4.097; 4.406; 3.993 | 4.707; 4.961; 4.184 | **1.15: slower in each pair** |
| `ls -lR` | 1.224; 1.279; 1.104 | 1.341; 1.383; 1.308 | **1.10: slower than every run of 0.3.0** |
| `tar x` | 7.290; 8.099; 7.218 | 8.307; 7.514; 6.849 | 1.03, within the spread |
| `git status` | 0.181; 0.200; 0.175 | 0.209; 0.188; 0.165 | 1.04, within the spread |
| `rm -r` | 1.706; 1.710; 1.909 | 1.721; 1.857; 1.595 | 1.01, within the spread |

The cause is unknown. The losses are 74 us per write, and about 4 us per request of `ls`. The writes on the local disk were also slower in ada8880e's runs,
with 59; 49; 58 ms against 48; 46; 44, so part of that job's loss may be the machine's.

## Threads

Percent of one core at ada8880e, saturated on tmpfs, from two samples of `/proc/PID/task/TID/stat` 5 s apart. Do not use `top -H` for this: it showed a process's total in its main thread's row.
The samples do not tell metadata servers from storage nodes.

| Threads | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| The 8 busiest: the mounts' event loops, each | 73 to 76 | 71 to 75 | 72 to 74 |
| The next 4: servers' event loops | 62, 58, 56, 51 | 54, 53, 53, 51 | 51, 50, 50, 49 |
| The mounts' 64 receiver threads, in all; the busiest | 764; 17 | 760; 16 | 735; 16 |
| The mounts' event loops, in all | 599 | 587 | 581 |
| The load generator's workers, in all | 563 | 557 | 546 |
| The servers' event loops, in all | 500 | 475 | 462 |
| The servers' workers and etcd, in all | 57 | 41 | 33 |

## What limits the rate

No thread uses a whole core, and a quarter of the machine is idle. The job has 128 concurrent tasks that each make one call at a time,
so its rate follows from the latency of a call. At 75% utilization, the queue of a mount's event loop is probably part of that latency; waits were not measured here.

CPU time is the next limit. The machine is 71 to 76% busy, so at this cost per file all 32 vCPUs would give about 4,300 files/s, and full event loops about 4,200.
The target of 3,940 needs over 90% of both. The mounts use 13.5 cores and the servers 5, and the receiver threads alone use more than the event loops.
So the largest remaining cost is the number of kernel requests, [most of which are path walks](handler-cost.md#counts).

On disk the rate is 17% lower than on tmpfs, and the p50 is 5 ms higher. The disk's limit was not measured in these runs.

## The slower jobs again

Mounts of both builds then alternated on one cluster on disk, on another idle machine of that type. Writing 8 MiB in calls of 4 KiB took a median of 1.20 s with 0.3.0 and 1.34 s with the new mount in six pairs,
and 1.14 s and 1.10 s in eight more, or 1.18 s without `CAP_SYS_NICE`. So that loss is neither confirmed nor explained. A warm `ls -lR` of 1,000 files took 1.34 s and 0.67 s.
