# A mount on several cores

## Problem

Six processes read cached 4 KiB blocks at 59,000 a second, and one at 40,000. Under the saturated main job each mount's
thread was 85 to 96% busy. A profile showed where: writing replies took 27% of the mount's time, with the context switches
to the woken callers, reading requests 5%, and the lookup handler itself about 2%.

## Roofline

`mount_benchmark serve-null` is a file system with no back end, whose threads answer the requests that they receive.
Thousands of reads a second, in three runs of about 1 s on an idle 32-vCPU virtual machine with Linux 6.18:

| Server | One process | Six processes |
| --- | --- | --- |
| Null, one polling thread | 47; 48; 43 | 90; 87; 81 |
| Null, six blocking threads | 39; 35; 33 | 84; 85; 78 |
| Null, six polling threads | 41; 39; 38 | 201; 194; 173 |
| EpochFS, one thread | 32; 33; 29 | 61; 65; 61 |
| **EpochFS with reply threads** | 30; 31; 30 | 116; 118; 113 |
| The same, waking a thread for each reply | 28; 33; 27 | 118; 113; 97 |

So FUSE bounds this machine below the goal of 250,000, and reply threads reach 60% of that bound.

## Decision

The event loop still reads and handles every request, and up to six threads write the replies. That keeps the kernel's order
of requests, and needs no lock or second copy of the client's caches. Threads that also receive gain nothing unless all of them
poll, as the null file system shows.

A delayed reply is a delayed caller, which the coherence rules allow, except where they conclude from `/proc` that a blocked
thread has its reply. Handlers therefore opt in, and directories, creates, renames, setattr and the page cache do not.

The first version wrote a reply itself when a queue was full, after it had released that reply's data. The main job's
verification found the wrong bytes; the mount tests had too few threads to fill a queue.

In the main job the threads gain nothing, because waking one costs as much as waking the caller. Commit `8b0f28a`, measured as in
`directory-lock.md`, with the gate:

| Replies | Files/s | Mount CPU per file, ms |
| --- | --- | --- |
| On the event loop | 4,379; 4,616; 3,461 | 1.82; 1.73; 2.04 |
| On threads from 16,000 changes of the caller a second | 4,502; 4,602; 3,930 | 2.27; 2.24; 2.35 |
| The same, with a backlog of 8 before another thread is woken | 4,850 (run 2) | 2.01 |

Threads that never poll cost the same (2.05 against 2.06 ms, without the gate). They now start at 32,000 changes a second.

## Caching file entries

An incoherent variant of that commit gives files a 20 ms entry timeout, which bounds the gain of any such design: 29.6 instead
of 36.4 requests per file, 0.3 ms less CPU with reply threads, and 4,522; 5,101; 3,978 files/s against the second row above.

It was not built. The rule of `directory-cache.md` has one gap, a reply that is applied after its stopped mount was evicted,
and calls on files have none. A cached source of a rename would also hide the race that `LookupHistory` detects.

The other requests cannot go: `flush` is the only notice that range locks end, the kernel itself invalidates a changed
directory, and an invalidation cannot reach the inode of a create that is still in flight.

## Not tried

FUSE over io_uring is off by default and needs libfuse 3.18. A preloaded library is the only way past the roofline.
