# The cost of a mount's handlers

## Problem

A file of the main job cost a mount 7.9 ms at full size, and its event loop is the busiest thread on one machine. This entry accounts for the part that is no path walk.
The guess was that the hidden inode, workers, epochs or sweeps would be a large share. None is.

The figures are from a 32-vCPU EPYC machine with a load average of 70 to 290 from other work. A job ran on six of its vCPUs, and its mounts alternated between the
programs that it compared. That resolves 1 to 3%, because the mounts get different shares of the verifications.
`perf record -p` raised a lightly loaded mount from 5.5 to 8.6 ms per file, apparently in its context switches; `perf record -C` gave 6.0.

## Counts

Per file at 44942827, with 36 mounts at 180 files/s in all, 16 shards, 60 nodes and 200 epochs a minute:

| Mechanism | Count |
| --- | --- |
| Kernel requests of path walks | 77 from the reply table; 9.2 lookups and 4.2 getattrs in their handlers |
| Other visible requests | 2.2 writes, 2.1 flushes, 2.1 releases, 1.3 reads, 1.1 opens, 1.1 forgets, one each of create, rename and unlink, and 0.7 on directories |
| Hidden requests | 2.1 opens and 2.1 releases. The pool saves every lookup and worker |
| Calls to storage nodes | 6.7 appends and 1.2 reads |
| Calls to shards | Create 1.11, Remove 1.11, CommitStream 1, Rename 1, Lookup 0.82, PollSession 0.43, GetInode 0.25, ReadDirectory 0.13, ReleaseGrants 0.12 |
| Times that a thread ran | 130, of which 2.6 were for a timer, and 1.2 of those for a cancelled one |
| Allocations; page faults | 1,570 with 8 mounts; 3 |

Of those lookups, 0.48 are in the shared directory and 0.2 are of a task's directory, in a parent that other clients change. Twelve nearly idle mounts used 5 ms of CPU time a second each, their few files included.

| Share of a mount's profile, with the event loop on its caller's core | % |
| --- | --- |
| Sending and receiving on sockets; encryption and framing | 8.4; 3.0 |
| The allocator | 5 |
| The system calls of callers that a handler reads | 1.8 |
| Starting a request, and its histogram | 1.8 |
| A write, down to its three calls | 2.8 |
| Opens and creates; closes; reads | 1.9; 0.8; 1.4 |

## The limit

A build without the hidden inode and without flushes, which is wrong for mappings and locks, has 6.3 requests fewer. It saved 3.4%, so such a request costs about 35 us,
and no design for opens and closes can gain more.

## Changes

| Change | Lightly loaded: ms per file | One thread's `stat` of a new missing name: us |
| --- | --- | --- |
| Before | 3.15; 4.20; 3.33 | 40.5; 39.9; 40.1 |
| A cached lookup or getattr runs one coroutine instead of six | 3.11; 4.23; 3.34 | 40.0; 39.0; 40.3 |
| The reply table also answers new missing names | 3.11; 4.18; 3.33 | 36.8; 35.3; 36.8 |

So neither is measurable in a lightly loaded mount. The second takes the lookups in handlers from 9.0 to 6.8 per file. They were timed together on an idle machine of that type, saturated:

| Four alternating runs | Files/s | CPU of servers and mounts, ms per file |
| --- | --- | --- |
| f8a2d16d | 2,870; 3,088; 3,026; 3,080 | 6.90; 6.40; 6.54; 6.38 |
| ea168a67, with both | 2,978; 3,111; 3,168; 3,084 | 6.64; 6.36; 6.26; 6.44 |

That is 2%, and the ranges overlap.

**Missing names.** The first handler that finds a name missing in a `COMPLETE` directory stores the hashes of all its names in `ListingTable`. The client reports each name before it changes,
which adds its hash, and the end of the grant removes the set. Dropping the set at each change would have copied a writer's directory once per file. The limit of 1,024 names bounds the copy.

## What did not work

| Attempt | ms per file | Unchanged | Verdict |
| --- | --- | --- | --- |
| Write-only opens without the hidden inode, in 60e8a0b1 | 6.44; 6.49; 6.50 | 6.44; 6.68; 6.65 | Wrong; see below |
| No hidden inode and no flush | 6.29; 6.43; 6.37 | The same | The limit above |
| A thread's LIFO cache of blocks up to 4 KiB | 6.87; 6.82; 6.81 | 6.92; 6.75; 6.95 | The time moved from mimalloc to that cache's list |
| Hot functions adjacent, by `llvm-bolt` from samples | 6.57; 6.73; 7.04 | The same | 1.4% |
| The same, with their cold blocks split off | 6.52; 6.68; 6.85 | The same | 2.8%, for one more tool in the build |

The kernel fails an open without a backing file if a later open of the inode has set one. The plan was to let the later open wait for the earlier thread. But a fanotify listener for permission
events opens a new file while its creator sleeps between the reply and that check, and the creator waits for the listener. With such a listener, the create failed with `EIO`.

| Not built | Why not |
| --- | --- |
| `ENOSYS` for hidden opens, which also ends their releases | The release is the only report that a mapping has ended |
| `FOPEN_NOFLUSH` | The close of any descriptor must remove its process's locks, also those taken later through another one |
| A timeout in the reply to a create, which saves its getattr | It starts when the creator next runs, so it would be a stale window |
| No `statx` of a write's descriptor: 0.6% | It tells a write from an io_uring transfer that has interrupted another call |
| A listing at the `fstat` after `opendir`, which saves a GetInode per partition | In a split directory, no grant keeps it current until the first read |
| Listings without a string per name | A listing of 20,000 names took 11 ms under `perf`, which is 0.14 ms per file at full size. The strings are about an eighth of that |

## What stands in the way

The handlers' work is a few hundred functions, none above 0.5%, and each remaining request is needed for an exact answer.
In the saturated job, [a mount's event loop uses 71 to 76% of a core](speed-after-0.3.0.md#threads), no thread uses more, and a quarter of the machine is idle.
An earlier reading of nine threads at a whole core each was wrong: it came from `top -H`, which showed a process's total in its main thread's row.
So a second event loop alone is unlikely to give 1.5 times the rate. That probably needs far fewer requests of path walks.
