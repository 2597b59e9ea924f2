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
