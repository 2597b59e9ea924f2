# Profile-guided optimization

## Problem

User code is a third of a file's CPU time, and no function has 3%. A lightly loaded process runs it with cold caches after
each wake-up. Inlining and code layout are then the only changes that reach all of it.

## First trial

Commit `18f43ce6` was built with `-fprofile-generate`, trained with the main job on 4 mounts, saturated and at 300 files/s, and built again with `-fprofile-use`.
Two clusters with 8 mounts each then served 400 files/s on tmpfs at the same time, on a 32-vCPU Xeon that other work kept busy.

| Build | CPU of servers and mounts, ms per file | Create to close: p50, ms |
| --- | --- | --- |
| `-O2` | 6.61; 6.09; 5.67 | 3.9; 3.8; 5.1 |
| With the profile | 5.93; 5.61; 5.31 | 3.5; 3.0; 3.7 |

That 8% seemed not worth a binary profile of 3.4 MB, or a second build while packaging. The counters did show that `Bytes::Copy` and `Concatenate` were loops instead of calls of `memcpy`.

## Second trial

Later profiles of the servers, on disk and on tmpfs, offered no change of the source with more than 3%. Commit `44942827` ran on an idle 32-vCPU EPYC machine, on tmpfs, trained with the main job only.
The saturated runs alternated and took 5 s each. The three lightly loaded clusters ran at the same time on 12 cores, each with 36 mounts at 180 files/s. The whole first round was slower.

| Build | Saturated: files/s | CPU ms per file | Lightly loaded: CPU ms per file |
| --- | --- | --- | --- |
| `-O2` | 2,195; 2,816; 2,884 | 8.43; 6.84; 6.66 | 10.76; 8.65; 8.77 |
| Only linked with the 6,000 hottest functions first | | | 10.62; 8.55; 9.36 |
| **With the profile, and cold blocks split off** | 2,367; 3,041; 3,075 | 7.71; 6.22; 6.17 | 10.35; 8.07; 7.98 |

The guess was that a woken process mostly misses the TLB, so that dense code and data would give the same gain more cheaply. It was wrong for the heap too. Two clusters at the same time, on a busy machine:

| In front of mimalloc, up to 2 KiB | CPU ms per file | Unchanged |
| --- | --- | --- |
| A LIFO cache of 16 blocks for each size | 13.61; 12.85; 14.13 | 13.04; 13.22; 14.11 |
| Free lists in one contiguous arena | 13.16; 14.08 | 13.22; 14.06 |

ThinLTO was not measured with the profile, because each of 20 test programs would pay its link.

## Decision

The release build uses `packaging/optimization.proftext`, which `scripts/update-profile.sh` writes.

- **It is committed,** so the tested program is the packaged one, and a build needs no cluster. It is 1.3 MB of text.
- **It has only the 5,000 functions that ran often.** Clang optimizes a function with low counts for size, but one without a profile as usual. So a path that the training missed is not penalized,
  except for the unused branches of a frequent function.
- **A stale entry is harmless.** Clang ignores it if the function's control flow has changed. The gain then decays until the next update.
- **The training is a mix:** the main job on tmpfs and on disk, a shared directory, small files, appends, tree walks, streams and creates through library clients, a failover, a catch-up, coding and repair.
- **The load generator, the command line, the tests and sanitizer builds do not use it.**

The cost: an update takes a second build of about 55 minutes of CPU time and 4 minutes of training, and then recompiles most of `src/`.

## The committed profile

It was trained at `7c498113`, and both builds are of `28de910b`, whose mount had changed since. These ran on five cores of a machine that other work overloaded, on tmpfs.
The main job ran on two clusters at the same time, with 18 mounts and 150 files/s offered to each. The other two jobs are not in the training, and alternated; they show only that neither became clearly slower.

| | `-O2` | With the profile |
| --- | --- | --- |
| Main job, CPU ms per file | 11.31; 11.45; 10.86 | 10.74; 10.59; 9.81 |
| Of that, mounts | 6.25; 6.26; 5.50 | 5.75; 5.72; 5.01 |
| Storage nodes | 3.04; 3.02; 3.26 | 3.01; 2.94; 2.96 |
| Shards | 2.02; 2.17; 2.10 | 1.98; 1.92; 1.83 |
| SQLite bulk load, s | 7.26; 3.81; 7.07 | 5.45; 3.83; 3.94 |
| `tar x`, s | 12.12; 9.62; 12.43 | 11.46; 11.19; 7.55 |
