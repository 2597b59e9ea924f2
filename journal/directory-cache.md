# The kernel's directory cache

`kernel-timeouts.md` has since replaced this design with zero timeouts.

## Problem

Version 0.1.0 gave the kernel 250 ms timeouts for directories, and postponed the release of a grant until
275 ms after the reply. But the kernel starts a timeout when the calling thread runs.

- With a reader at nice 19 on a busy core, `creat("d/x")` created `e/x` after another mount's
  `rename(d, e)` had returned. The mount's own renames and a directory's mode had the same fault.
- So did the 1 ms timeout of file attributes. An invalidation does nothing before the delayed thread has
  created the inode, and `fstat` of an `O_PATH` descriptor then returned the old mode.
- A directory's times lagged the entries that the same mount had seen.

`test_mount_delayed_threads.py` reproduces the first two without repetition: it pauses the mount until a
thread waits for its lookup, and then occupies that thread's core with a `SCHED_FIFO` process.

## Options

The saturated main job through 8 mounts on tmpfs, on Linux 7.3, in three alternating runs of 12 s. The 32-vCPU
machine had a load average of 95 to 145 from other work, so only the request counts are reliable. A slower run
has more requests, because more timeouts expire. Commit `ebfa9f7` has the variants (`EPOCHFS_VARIANT`).

| Design | Kernel requests per file | Mount CPU per file, ms | Files/s |
| --- | --- | --- | --- |
| 0.1.0, incorrect | 30.7; 31.3; 31.8 | 1.75; 1.85; 2.13 | 885; 814; 564 |
| **Hold the mount's own path walks** | 34.1; 40.1; 37.3 | 1.94; 2.51; 2.26 | 836; 246; 381 |
| No entry timeout; attribute timeouts in lookups too | 76.7; 77.6; 77.1 | 3.00; 2.55; 2.85 | 615; 453; 453 |
| No timeouts | 139.3; 139.4; 139.6 | 3.39; 3.53; 3.35 | 475; 399; 427 |

The second and third runs overlapped fault scenarios. To check that the low rates of holding were not stalls, three
more pairs ran: 1,117; 911; 877 files/s against 832; 788; 1,410 for 0.1.0, with at most 3 entry notifications a run.

Not built:

- **Postpone the release until each thread has run.** One starved thread would block other clients, and get its
  mount evicted after 12 s.
- **Mount without `default_permissions`.** A getattr would then always be a `stat`, so times could be exact. But the
  kernel opens FIFOs and sockets without a request, so nothing would check their modes.
- **Exact times with `default_permissions`.** A permission check and a `stat` send the same getattr. Each of a
  file's 15 path walks would call the shard of every directory that other clients change.
- **Fail requests on a stale node with `ESTALE`.** `O_PATH` opens and some `EISDIR` results send no request.

## The rule

A path walk checks a directory's attributes before it uses an entry in it. Invalidating attributes takes no lock, and
makes the kernel ignore the getattr replies in flight. So a revocation invalidates the parent's attributes and releases
the grant at once. The parent's getattr then waits for the first of these:

| Event | Why it is not enough alone |
| --- | --- |
| A lookup shows that the entry is unchanged | It may have changed |
| Every recipient has stored the entry, and an expiry notification has ended | A recipient can be delayed |
| An invalidation has ended. It unhashes the entry, so a late store is harmless | It breaks `getcwd` below an entry that still exists |
| Every recipient has stored the entry, and 275 ms have passed | It is slow. It ends the deadlock in which the holder of the parent's lock waits for its getattr, and a notification for the lock |
| The thread of this mount's own `rmdir` or `rename` has applied its reply | Other clients change entries too |

A thread has stored a reply once it sends another request, `/proc` shows it blocked or gone, or it has used 20 ms of
CPU time. Threads that `/proc` does not show get no entry timeout.

Four restrictions keep the rule exact, and cause most of the added requests:

- Only a getattr reply has a directory's attribute timeout. A lookup's inode may not exist yet, and the kernel stores
  the replies to `mkdir` and setattr unconditionally.
- A directory's first lookup has no entry timeout, because its thread can block before it stores the reply.
- A reply that changes the mode or owner has no timeout. If an invalidation overtook it, its call would be checked
  against the old values.
- A file's lookup has an attribute timeout only after a request for that inode, or for the calls named below.

## Times

A lookup at the shard returns the directory's version. If the entry is newer than the cached attributes, or was removed
after this mount saw it, they are fetched again. `opendir` fetches them too, because `tar` compares the times after the
open with those after the listing. At first every lookup of an existing name in a changed directory caused a fetch, which
waits for a commit. Comparing the ctimes took getattrs from 4.2; 4.3; 4.5 per file to 3.9; 4.7; 4.3, which is within the
noise. It stays because a unit test shows the saved fetch.

## Cost

The final code against 0.1.0, alternating at a load average of 87 to 99. The final code also lacks the prefetch of a
rename's final name, which had no measured gain and matched only the benchmark's names.

| Version | Requests per file | Getattrs | Mount CPU, ms | Server CPU, ms | Files/s |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 30.9; 31.6; 30.5 | 1.7; 2.0; 1.5 | 2.00; 2.15; 2.01 | 3.69; 4.42; 3.48 | 871; 633; 1,048 |
| Final | 33.2; 34.4; 33.8 | 3.9; 4.7; 4.3 | 2.23; 2.21; 2.18 | 3.43; 4.07; 3.82 | 1,194; 772; 907 |

## The cost for small reads

Reading 16 KiB files fell from 50,000 to 32,000 a second. Runs of 3 s did not show that, because their directories stay small. In
runs of 10 s, a file took 6.9 requests of the kernel instead of 5.1.

| Cause | Change | Getattrs per file afterwards |
| --- | --- | --- |
| A lookup at the shard did not renew the times of an unchanged directory | Its reply has the version | 1.79 |
| A reader made fewer than 32 permission checks per lease period, so it never got a lease | Refresh after 3 | 1.27 |
| A file's first lookup had no attribute timeout | It has one if `/proc` shows a `stat`, or an open without `O_PATH` | About 0.3 |

The last change keeps `/proc/TID/syscall` open; reading it takes 5% of the event loop. Prefetching directories of up to 2,048 entries
instead of 512 took the shards from 89 to 33 us per file (one run each).

## What remains

- The mount ends each attribute lease with its own timer, so the kernel's timeout matters only while the mount is
  stopped. If the mount is stopped until its eviction, and an earlier reply is applied only after that, the kernel can
  use it for up to 250 ms. Only zero timeouts would exclude that, at four times the requests.
- The rule could also cover file entries, which are most of the 16.5 lookups per file. `KernelSizes` and `LookupHistory`
  rely on those lookups.
