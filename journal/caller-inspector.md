# Scripted callers for the mount's races

**Problem.** The barriers, the directory mover, restarted calls and split reads and writes depend on what a calling thread is doing. Their only tests repeated each
race on a real kernel for 3 to 30 s, and could not show that it had occurred. They took a `Request`, which needs libfuse and a whole `MountState`.

| Option | Result |
| --- | --- |
| A fake `/proc` of text files | Tests the parsers again in every case, and says nothing about the order of events |
| A fake kernel behind libfuse | It would have to model path walks, and the tests would then check that model |
| **An interface of facts about a thread** | Chosen: `CallerInspector` |

`CallingThread` is the part of a request that these classes need: the thread's record, the inspector and the workers. A test sets a thread's state, CPU time and call
between two steps of virtual time. The classes that need a client get a simulated cluster. The 52 new cases take about 0.2 s together.

The fake cannot show that the kernel behaves as scripted, so the tests on real mounts stay. Three copies of the code that reads a caller's memory became one.

Each of nine deliberate faults, one in each class, failed one of these cases.

**What it did not do.** `src/fuse` grew by 442 lines with the interface, the privilege check and the io_uring rule, because a read-only mount without root still needs most
fallbacks. The scans for mappings and for active reads, and the attribute refresher, still read `/proc` directly.

## The cached sizes, and the size of the directory

`KernelSizes` later got the same treatment: it reaches the kernel through `InodeChannel`, whose fake models one page, its lock and the attribute version. `KernelLinkCounts` and
`end_of_file_calls` take their collaborators, and `test_layering.py` keeps `MountState` out of every directory but `ops`. Turning off `PendingZeroings` fails four of the new cases, and
queueing `DeviceReader`'s marker early fails one.

The aim was fewer lines than the 11,442 of 0.2.0. At a5a4b4d2 there are 16,345:

| Cause | Lines added, net |
| --- | --- |
| Speed: the reply and read tables, receiver threads, cached directories, retained pages | 2,277 |
| The lock fence across mounts | 463 |
| The hidden inode and the watchdog's page drops, less the mechanisms that they replaced | 384 |
| Privileges, pending zeroings, the table of mount points, deferred renames | 346 |
| Snapshots | 279 |
| The rest: interfaces for fakes, the headers of split files, new calls, and the hooks of all of these in older files | 1,154 |

A search for runs of four equal lines found no repeated logic. One class replaced five copies of the code for a blocking notification, and one parser two for `/proc/PID/maps`, but the interfaces took as many lines.
What could still go changes behavior: the fallbacks of read-only mounts without root, whose cached sizes would then stay too large, or `ReplyWriters`, whose gain beside the tables was not measured.
The tables by inode were not merged into one: each has its own lifetime and bound, so one record would need all of their fields and rules.
