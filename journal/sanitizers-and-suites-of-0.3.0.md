# Sanitizers and suites of 0.3.0

## Problem

The published results of the sanitizers, pjdfstest, fsx and the simulator's seeds were older than much of 0.3.0. A model that wrote none of
the code repeated them on Linux 7.3. The 32-vCPU machine was shared, at a load average of 50 to 370, so only a selection ran, each test once.

## Sanitizers

| Build | Commit | Run | Result |
| --- | --- | --- | --- |
| TSan | 4abff1aa | 16 scenarios | No report. 14 passed |
| TSan | 4abff1aa, 8c48561d | 520 integration tests of mounts, mappings, lost locks, snapshots, clones, coding, encryption and the tree commands | No race. Five failed because of the tests |
| ASan, UBSan | 4abff1aa | 9 scenarios | 8 passed. One found [a dangling view](bugs/dangling-failure-domain.md) in the map leader |
| ASan, UBSan | 8c48561d with that fix | That scenario | Passed |
| ASan, UBSan | Both | 197 integration tests | All passed |
| ASan, UBSan | 8c48561d with that fix | About 1,200 unit and simulation tests, with `EPOCHFS_SEED_COUNT=1` | Two reports, both in test code |

Both builds ran the scenarios of combined features, sharing features, overlapping random faults, coding under faults, the loss of the leaders' hosts, a relay for one client,
evictions beside slow storage nodes, a paused client's eviction, and clients that stop during failovers. Only TSan ran a crash at each step of coding, a hung
metadata disk, two failures during a drain, a quota count, killed writers during hedges, a crash in a split, and the switch to encryption.

| Failure | Cause | Outcome |
| --- | --- | --- |
| TSan: three tests of the tree commands exited with 66 | Their user could not reach the directory of the reports | It is now open to all users |
| TSan: an AIO append of exactly 1 MiB applied, although the test expected a refusal | The sanitizer's allocator aligns the buffer to a page, so the kernel did not split the call. Applying it is correct | The test's buffers are always unaligned |
| TSan: `test_forked_children_share_no_key_or_nonce` | TSan starts no thread after a multi-threaded fork | Skipped under TSan; it passes under ASan |
| TSan: `test_crash_in_split[moving]` did not reach 1,000 calls for each client in 180 s | Slowness, at a load average of about 200. Each client completed at least 58 such calls in every full 30 s, and the longest call took 15.5 s | Not repeated, and its history was not judged |
| TSan: `test_encryption_is_turned_on_while_clients_run` stalled for 3.96 s, with a limit of 3 s | Probably slowness, at a load average of 200 to 330 | It passes on the release build of 92dab15d, at a load average of 130 |
| ASan: a use after free in `LeadershipTest` | The test kept a reference to an entry that the simulated etcd replaces | It finds the entry in each round |
| ASan: an overflow in `AioBatchTest` | The mount reads neighboring `iocb`s with one `process_vm_readv`, which the fake did with `memcpy` | The fake uses the system call |
| Four storage tests | They count rare events over their default seeds, and got one seed | A mistake of the run. They pass with their default seeds |

The simulation finds the dangling view within seconds under ASan, whereas the scenario took seven minutes. So run the unit and simulation tests
under ASan first.

Not covered: the other 183 scenarios, over half of the files of mount, lock and library tests under TSan and most under ASan, and 5 of the 10 tests of `test_mount_lookups.py`,
which was stopped after seven minutes. Under ASan, `ServingTest` reached the run's limit of 15 minutes after 12 tests, and some other unit tests did not run.

## pjdfstest and fsx

Both ran as root on a default cluster of the release build, mounted with `-o allow_other,suid,dev`. All 8,798 checks of pjdfstest `85a8aea` passed at 4abff1aa and at 92dab15d.

fsx from xfstests `51346b3c` passed each row with the seeds 1 and 2 at 4abff1aa, and with 3 at 92dab15d:

| Options | Operations |
| --- | --- |
| None: mappings, `copy_file_range`, `fallocate`, hole punching and `FALLOC_FL_ZERO_RANGE` | 20,000 |
| `-e 1 -X`: stores after the end of the file, and a full comparison after each operation | 10,000 |
| `-l 25165824 -o 4194304` | 1,000 |
| `-Z -R -W -r 4096 -w 4096` | 5,000 |
| `-A` | 5,000 |
| `-U` | 5,000 |

Each also passed on two mounts. For that, a change to `test()` in `fsx.c` draws one of two descriptors of the file for each operation, and reopens
it before one operation in 31. That makes 36 runs with 276,000 operations.

## Simulator

| Commit | Seeds | Failures |
| --- | --- | --- |
| 4abff1aa | 30,001 to 30,191 | 0 |
| 8c48561d | 31,001 to 31,086 | 0 |
| 92dab15d | 32,001 to 32,056 | 0 |

Each seed ran `*.Invariants*` and `CloneSimulationTest.*`, which include coding, group moves and snapshots. Every tenth also ran
`HostLossSimulationTest`. [An earlier audit](audit.md) needed 10,000 seeds for four failures, so these few exclude only frequent ones.
