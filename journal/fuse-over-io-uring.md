# FUSE over io_uring

This transport was [removed](#removal). Commit `18f43ce6` has it, behind `EPOCHFS_FUSE_IO_URING=1`.

## Problem

With the [reply table](reply-table.md), a cached request costs almost only its two wake-ups, which on `/dev/fuse` usually cross
cores. Over io_uring the kernel queues a request on the caller's CPU, where a pinned thread can answer it.

libfuse 3.14 lacks the transport, so `RingThread` and `RingReader` implement it, and pass libfuse the messages of `/dev/fuse`.

## What the handlers expect, and the rings lack

| Property of `/dev/fuse` | How it is restored |
| --- | --- |
| The kernel has a reply when the write returns. Several mechanisms then read the caller's state in `/proc` | The event loop commits such replies through a ring of its own. Only replies that already could be threaded go to the CPU's thread |
| A request is always delivered | A held request keeps its entry, so a thread registers more. The kernel gives a waiting request only to a committed entry, so the thread then sends itself marker requests until the commit of one fetches nothing |
| A `RELEASE` precedes the next request of its thread | A request that follows a `FLUSH` without its `RELEASE` waits until all threads have drained their queues. So does the confirmation of a lock |
| Each signal gives an `INTERRUPT` | None is sent before the delivery. After any signal the thread waits uninterruptibly, so the mount reads its state from `/proc` for 3 s |

Another process's request can still overtake a `RELEASE`. Locks do not depend on that order, but the end of a fence for a lost
lock does, so such an `open` may get one more `EIO`. A thread that waits for a page fault on a caller's path stalls its CPU's queue.

When the mount is killed, the kernel ends a request that it has not yet copied with `ECANCELED`. The promise checker does not
expect that error, so `test_client_killed_with_two_storage_nodes_erased` can fail on this transport.

## Failures

- The first marker was `FUSE_NOTIFY_RETRIEVE` on the root. Linux 7.3 refuses that for a directory. It is now an asynchronous `getxattr`.
- `IORING_SQ_TASKRUN` can stay set without any work, so a loop on it never ended.
- A ring with `IORING_SETUP_DEFER_TASKRUN` did not wake `epoll_wait` for a new request. A registered eventfd does.

## Results

See the table in [reply-table.md](reply-table.md#results). The guess was that the main job would gain a third or more, as a null
file system gains 2.3 times. It gained little: each request that the event loop handles still crosses cores twice, and one that
follows a commit of the loop crosses once more. So the transport stays off by default.

The [independent test](reply-table.md#independent-test) also ran over io_uring on Linux 7.3: 1.1 million reads beside 12,000 changes, partly under faults,
2,000 lock handoffs, killed callers and unmounts. It found no wrong answer or hang.

## Removal

Its gain came from the table's hits: 2,326 and 2,429 files/s against 1,887 to 2,172, for 5% more CPU time per file and a p99 of 69 to 85 ms instead of 45 to 53.
[Directory timeouts](directory-timeouts.md) then removed three quarters of those hits. What was left could not pay for 900 lines, a thread per CPU, a kernel
setting that is off by default, and three faults without a fix in user space: `ECANCELED`, the stalled queue, and the overtaken `RELEASE`.
