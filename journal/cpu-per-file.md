# The CPU time of a file

## Problem

A file of the saturated main job cost servers and mounts 13 to 16 ms of CPU time on an idle 32-vCPU EPYC machine, against 4.2 to 4.9 at
7726553. [Polling](polling.md) was probably about half of that. This entry is about the rest; [the reply table](reply-table.md) and
[the cipher](encryption-in-transit.md) have their own.

The figures are from a 32-vCPU Xeon machine with a load average of 50 to 150 from other work, which kept polling off and raised
every cost. Counts are reliable there. Times are comparable only between variants that ran at the same moment: either half of the mounts
of one job used each program, or two clusters served the same rate. The first method resolves about 5%, and the second 2%.

| At e19df872, on tmpfs, per file | User, ms | Kernel, ms | Blocks | Main system calls |
| --- | --- | --- | --- | --- |
| Mount, event loop | 2.67 | 1.63 | 13 | 238 `read`, 153 `writev`, 46 `pread` of `/proc`, 12 `sendmsg` |
| Mount, workers | 0.28 | 0.35 | 25 | 28 each of `process_vm_readv`, `lstat` and `readlink` |
| Storage node, event loop | 0.74 | 0.39 | 9 | 13 `sendmsg`, 20 `statx` |
| Storage node, workers | 0.05 | 0.25 | 16 | 20 `pwritev2` |
| Shard | 0.60 | 0.18 | 5 | 11 `sendmsg` |

## The limit

A file needs about 150 kernel requests and 36 messages. At the 2.5 us per request of a null file system, and the measured 17 us for
sending and receiving a message, that is 1 ms. Each wake-up of a sleeping thread adds 5 to 10 us on this machine. A lightly loaded
mount sleeps before nearly every request, which adds another 1 to 1.5 ms, so only fewer requests can lower that part.

## Changes

| Change | Its own gain | Cost |
| --- | --- | --- |
| A mount requests a `TIMES` grant after 256 walks through a directory | Reads of a path: 28 to 11 per file. Reads of the system call: 46 to 20 | The directory's next change waits for that mount, up to 12 s if it has died |
| A short burst of `stat` calls moves to a receiver thread | Mounts at 5 files/s each: 4.14; 4.13; 3.61 to 3.66; 3.44; 3.38 ms | One more thread in each mount, and a wake-up for each uncached request within the burst |
| Abseil's deadlock detection is off | The library's share of a mount's profile: at least 124 to 32 us | |
| `readlink` without `lstat`; `fdinfo` files stay open; no strings in the parser | The functions were 37, 31 and about 40 us; not timed alone | Up to 400 more descriptors |
| A task constructs its result in place | One move of three per coroutine; not timed alone | |
| Three allocations fewer per frame | Not timed alone | 250 bytes per connection |

The third, fourth and last changes, together with the new cipher, took lightly loaded mounts from 3.70; 3.63; 3.92 to 3.14; 2.97; 3.08 ms.

**The grant.** A permission check and a `stat` send the same request, so without current times the mount must read the caller's system
call, and for a `stat` its path. The first guess was that only the changing parent directories needed that. But shards granted `TIMES` only
from 64 clients on, and a mount that had lost the grant never asked again, because its inspection always succeeded. So the root and the
job's directory cost the same. A directory must now be unchanged for 5 s. Granting it for the parents too would save the other 11 reads,
but each `mkdir` would wait for a revocation, and one dead client would stop the whole job.

**The burst.** Reading a caller's memory can wait for a request to the same mount, so the event loop must not do it. A series of over 100 ms
returned to the loop, which by then can poll; that limit was not measured. It was removed with [directory timeouts](directory-timeouts.md#the-stat-whose-path-is-read).

## What did not work

| Attempt | Guess | CPU ms per file | Unchanged |
| --- | --- | --- | --- |
| Static protobuf, Abseil and cipher libraries, no PIE, identical code folding | Fewer indirect calls and pages | 3.22; 3.26; 3.27 per mount | 3.14; 2.97; 3.08 |
| The same with the text on huge pages | A woken process misses the TLB | 3.12; 2.83; 3.02 | 3.14; 2.97; 3.08 |
| A thread's LIFO cache of blocks up to 2 KiB, before mimalloc | The allocator is 5% of all time | 6.47; 6.29 in all, at 500 files/s | 6.57; 6.28 |
| GHASH from OpenSSL's low-level functions | | 9.6 instead of 3.6 GB/s; the library that was chosen is faster still | |

Not built then: ThinLTO and [profile-guided optimization](profile-guided-optimization.md). The program's own code is a third of the time, so a tenth of it is 3%, and each
of 20 executables would pay the longer link. Protobuf's library is 2% and the clock 1.5%, which leaves arenas and a cached time little to gain.

## What is left

At d0b08c5c, saturated on disk, a file cost 4.3 ms: 2.8 in the mounts, 0.9 in the storage nodes and 0.45 in the shards. The kernel has 47%,
of which wake-ups and context switches are a third. No function of ours has more than 1%.

With 500 mounts, 32 shards and 60 nodes at 1,000 files/s on tmpfs, one run each gave 8.2 ms at 1ec7ed82 and 8.4 at 0b0c266, which could not poll
on that machine either. The mounts fell from 4.0 to 3.3 ms, and the servers rose from 4.2 to 4.5. The target of 4 ms is missed: a file still
blocks a thread 240 times, and the servers' code takes three times as long after each sleep as under saturation.
