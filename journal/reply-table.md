# Answering repeated requests without their handlers

## Problem

No reply has a timeout, so each path component costs a `GETATTR` and a `LOOKUP`, and for a caller that is not the owner a
`GETXATTR`. A file of the main job took about 150 requests, all on the event loop: through libfuse, about 15 coroutine frames, several
copies of a protobuf message and nine mechanisms of the mount. For a directory whose times are not granted, each `stat` also
cost a round trip to a worker thread, which read the caller's path.

## Options

| Design | Why not, or why |
| --- | --- |
| A synchronous handler on the event loop | Needs no copy of any state, but leaves two system calls per request on the saturated thread |
| Receiver threads that take a lock on the whole client | The loop is busy most of the time under the main job, so each hit would wait for it |
| A table, and a log of hits that the loop replays | The loop pays for each hit, and the log needs a bound |
| **A table, and one accumulated record per calling thread** | The loop pays once per request that it handles itself |

The first two were rejected from profiles and not built.

## Rule

A row is a copy of a reply that a handler has just sent. So all that the handler records about the inode is already recorded,
and repeating it would change nothing. Each input of that reply ends the row where the input changes:

| Input | Where the row ends |
| --- | --- |
| A file's cached state | Any new reference to its `CachedInode`. It is exported only while there is none, so no caller can forget this |
| A directory's attributes, grants, entries and locked names | `CachedInode::InvalidateExport`, from the six methods that can change them. A revocation passes there before its release is queued |
| The lease and the writer's confirmation | One expiry per shard, which each hit compares with the clock. The first miss renews it, and keeps the session from idling |
| The barrier epoch | Passed at the export. Epochs only increase, and a higher barrier ends the row |
| An eviction | Ends all rows before the client confirms it |
| The kernel's cached size | `KernelSizes::AcquireNode`. An open file has no row |
| The node of a location, and lookup counts | `DirectoryNodes::SetNodeAt`; `ForgetLookups` ends the row and then adds the table's count |
| Rename and create barriers | They hold the directory's row, and then collect all threads' last steps |
| A restarted, deferred or admitted call | Each reply of a handler enables or disables its thread |
| The bounded maps of reported attributes and sizes | All rows end before such a map drops a generation |

The lock fence concerns only opens and changes, and the activity counters only calls to shards, so a hit involves neither.
`ExportTest` checks the first two rows after every event of a simulation.

The barriers conclude from `/proc` that a blocked thread has its reply. That is false between a hit and its write, so the table
counts each thread's unsent replies.

The hashes of a complete directory's names [also answer](handler-cost.md#changes) the first lookup of a missing name.

A missing name is answered only after `/proc` has shown that the call creates no file. The handler used to skip that read for
a thread that was alone in its directory, and to record a possible create instead. That would have held the directory's row after
each miss.

## Receiver threads

A request wakes every epoll waiter of `/dev/fuse`, and also one blocked reader. So either the loop waits for the device or a
thread does, never both. Reads are serialized, which keeps the order of a `RELEASE` and the next `OPEN`.

Only a receiver thread read the path of a `stat`, because that can wait for a page fault; [the kernel stack](caller-colocation.md#the-kernel-stack-instead-of-the-path) has replaced it. The loop reads the device again if the
threads have made no progress for 20 ms.

The first version let a wrong answer through: a nonblocking `flock` got `EAGAIN` after the holder's `close` had returned. Before
it confirmed a lock, the client gave the event loop 512 iterations to read the kernel's queue, but the loop no longer read it, and
the receiver thread was waiting for a core. The client now waits for a marker that `DeviceReader` queues once the kernel's queue is drained.

## Results

The saturated main job on tmpfs: 8 mounts, 32 AMD EPYC vCPUs, three alternating runs of 5 s after 12 s. All rows but the first are
one build, with parts turned off. A run with over 5% of steal time has an asterisk.

| Variant | Files/s | CPU of servers and mounts, ms per file |
| --- | --- | --- |
| Release 0.2.0 | 941\*; 1,234; 1,290 | 16.6\*; 14.4; 14.5 |
| Without the table | 1,350; 1,392; 1,286 | 10.5; 10.2; 10.9 |
| The table, on the event loop | 1,597; 1,613; 1,541\* | 8.7; 8.6; 9.0\* |
| **The table, with receiver threads** | 1,440\*; 2,195; 2,230 | 9.7\*; 7.7; 7.9 |
| The table, [over io_uring](fuse-over-io-uring.md) | 2,083\*; 2,405; 2,238 | 9.4\*; 8.7; 9.1 |
| With receiver threads and a 5 s timeout for directory entries, which is not coherent | 2,370; 1,846; 2,427 | 6.8; 8.5; 6.8 |

The table answers 130 of a file's 162 requests. A receiver thread spends a twentieth of its time in the table, and most in the kernel.

On a Xeon machine that other work overloaded, in three alternating runs against the build before the table:

| Warm job | Local disk | Before | The table | Over io_uring |
| --- | --- | --- | --- | --- |
| `ls -lR` of 2,000 files, s | | 0.64; 0.76; 0.77 | 0.54; 0.39; 0.40 | 0.47; 0.49; 0.47 |
| Import of pandas and SciPy, s | 3.0; 3.1; 3.5 | 6.7; 7.0; 6.6 | 4.4; 5.0; 4.9 | 5.3; 5.1; 5.0 |
| `stat`/s of four components by 32 processes, one run: root; another user | | 7,000; 5,100 | 20,800; 12,500 | 44,300; 40,000 |

The listing sends 45,000 requests and the import 110,000, so their number is now the limit.

## Cached directory entries

The last row bounds their gain at about a tenth of the rate and a seventh of the CPU time. They were built [later](directory-timeouts.md), but not at first, because each way
to make them exact has an unsolved case:

- The mount would hold the parent's `GETATTR` until a notification has dropped the entry. A create sends that request under the
  parent's lock, which the notification needs.
- An invalidation detaches submounts and breaks `getcwd`, also when only the grant has ended. An expiry does not, but an earlier
  lookup's reply can undo it.
- Without its `LOOKUP`, the mount cannot tell the last component of a `stat` from an ancestor, or see the source of a directory's rename.

## Independent test

A model that had not written the code tested both tables on one to three real mounts, at a load average of 60 to 320. Each object of its
checker has one writer that applies numbered versions: times, sizes, link counts, modes, ACLs, extended attributes, names, content and mapped stores. A reader's
result must match a version between the last one completed or observed before its call and the last one started after it. Two of three readers were not root.

| Test | Result |
| --- | --- |
| 6.6 million reads beside 116,000 changes; in some runs with killed and paused servers, evictions, paused and partitioned mounts, `FORGET` bursts, a low split threshold, or directories that were unchanged for 7 s | No stale or torn result |
| The same checker on a build without the lease check, with partitions | 152 stale results in 60 s |
| 16,000 lock handoffs by unlock or `close` | No wrong answer |
| Killed callers, reclaim of the mount's memory, three kinds of unmount under load, paths in mapped pages of the mount, 36,000 short-lived threads | No crash, hang or wrong byte |
| 24,000 rounds of create, rename and unlink by 6 and 24 processes in one directory | No wrong answer; the longest round took 0.06 s |
| Renames beside 12 threads that look up the old name, run concurrently with 0.2.0 | 1 of 10,193 entries was detached; with 0.2.0, 173 of 7,909 |

It found [one bug in the read table](hot-files.md#reads), and one that 0.2.0 has too. `IsStatOfDescendant` does not see a symbolic link on another file
system that is mounted below a directory. If that link leads back to the directory, the `stat` got its cached times and link count. A path that passes a mount point now
gets exact ones (`test_stat_through_a_link_on_a_submount_has_the_current_link_count`). A lookup without a following `GETATTR` would also show the crossing, at no cost, but
not for a walk that starts in the submount, nor with cached entries. So the mount reads the caller's table of mount points.

## ThreadSanitizer

Its first run reported over a thousand races, all of those examined under an `absl::Mutex`: Debian's Abseil is not instrumented. `AdaptiveMutex` is that mutex, except in such a build. With it,
184 tests of the tables, concurrent callers, renames, mappings and open files gave no report, nor did 23 over io_uring.
