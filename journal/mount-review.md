# Review of the mount's protocols

A model that wrote none of this code read the page grants, the directory cache, the request
scheduler, the reply threads and the locks, and listed the interleavings that could break them.
They ran on real mounts on Linux 7.3. Rows marked "read" have no directed run.

## Interleavings

| Interleaving | Result | Evidence |
| --- | --- | --- |
| A release waits in the scheduler while its mount answers a lock check | Cannot occur: releases bypass the queue, and reach `Client::Close` without a suspension | 400 alternating `LOCK_NB` calls on two busy mounts |
| Lock waiters use up their process's budget, and the holder's requests queue behind them | Only a delay: a request counts for 100 ms | 400 waiting threads |
| The barrier of an eviction overtakes a queued writeback | Cannot occur: barriers, writebacks and page reads bypass the queue | 100 page transfers between busy mounts |
| A path walk uses a leased entry that another client has renamed, while its getattr is queued | Holds: a queued request equals a delayed caller | 50 renames beside readers |
| A reply thread delays a reply, and the blocked caller counts as having applied it | Cannot occur: the event loop writes the replies of directory lookups, renames, `rmdir`, `create` and `setattr` | Read |
| A reply thread delays a page, or a write's reply, beyond an eviction | Cannot occur: neither is threaded for a file with pages | Read |
| A caller is killed while its request is queued, and its release overtakes the request | Cannot occur: the interrupt starts the request first | Read |
| Another client calls `stat` while a direct read has pinned mapped pages | **Lost data**; fixed | 546 of 4,096 pages; none on 0.1.0 |
| Such a read loads more pages than its stream has reserved under a quota | **Lost data** without any other process; fixed | 30 of 40 MiB, under a limit of 64 MiB |
| The mount is killed while an invalidation waits for a writeback | **Hung**; fixed | Paused storage nodes |
| A Python signal handler raises just after `open` or `connect` has succeeded | **Leaked the handle**; fixed | An injected exception, for `open` |

The first four are in `tests/integration/mounts/test_mount_scheduling.py`.

## A `stat` keeps the pages

A `stat` needs the size and times of the writes that have returned, but not the stores. Options:

- Not built: answer from the shard's state. A page stream's `write` calls are uncommitted for up to
  3 s, so the size would be stale.
- Not built: commit each write of a page stream. Every write of SQLite would wait for the journal.
- Chosen: the shard asks the holder to commit, by the mechanism of the lock check, and answers
  without a read grant. Only a request for extents, or a change, ends the page grant. The test then loses
  no page. Each such `stat` costs a round trip to the holder.

The first version revoked the stream after 2 s without an answer, which would have brought the loss
back on a slow machine. The shard now asks again; a dead holder loses its lease anyway. The poll of a
read-only mapping had relied on the revocation, and now asks for it (`Freshness::kWithMappedStores`).

Under a quota, a mount obtained more space by replacing its page stream. It now extends the stream's
reservation, and drops the pages only if that is refused.

The loss remains when pages do get dropped during such a read. FUSE's only invalidation ignores pins,
and the kernel runs it by itself at each `mmap`. As on 0.1.0, the mount also has it do so at an `open` and at a
new mtime, which keeps `sendfile` current. Not built: eviction through `process_madvise(MADV_PAGEOUT)`,
which respects pins. It needs ptrace access, and leaves those three cases.

## A killed mount

The kernel ends a connection when the last reference to its `/dev/fuse` file goes. A thread inside a
notification has one, and waits uninterruptibly for a writeback that nobody will answer. The process
stayed a zombie with two threads in state `D` until `umount -f`.

- Not built: notify through a cloned descriptor. Closing the other one ends only the requests that
  were already read.
- Not built: the kernel's request timeout. It needs Linux 6.15, and would also end a mount that waits for an outage.
- Chosen: a child process has the connection's `abort` file open, and writes to it when the event
  loop's thread exits (`fuse/connection_watchdog.h`). This covers every notification, and crashes too.
  It does not help if one `SIGKILL` of a control group ends both. Only a process can abort the connection
  then, with `umount -f`, which a test now covers.

"Crashes too" was a wrong guess: a core dump waits for the blocked thread, even with a size limit of 0, and no thread
exits before it. The child now also reads `CoreDumping` in the mount's status once a second.

The test of this case timed out on Linux 6.12, but the mount was not at fault. The other client's lookup
waited for the paused storage nodes, so no invalidation started. The test now starts one with `SIGTERM`.

## An independent test before 0.3.0

Another model that wrote none of the code read the mount's last changes, and tested a build from before ad11da06 on Linux 7.3, at a load average of 60 to 130.
Each row is one run. The two wrong answers did not occur without the pause, nor before commit e34372aa.

| Test | Result |
| --- | --- |
| A rename of a file with a bind mount or an `O_PATH` descriptor, while its writer's mount is paused | **Detached** in 5 of 5 cases; [fixed](bugs/deferred-renames.md#deferrals-that-detached-entries) |
| A rename of an open directory with a submount, while a mount that has cached its name is paused | **Detached** in both cases that keep the name; fixed likewise |
| Three mounts change modes, owners, sizes and names, and check each change on a random mount, beside starved threads. 25 s each without faults, with paused mounts, and with paused or killed metadata servers | No wrong answer in 2,840 checks of permissions, 2,028 of appends through `stat`, `lseek` and mappings, 2,865 of names, and 31 listings of up to 3,600 entries |
| Modes, owners and a directory's name change while a mount is evicted | It uses the new ones |
| A write of 260 MiB from a mapping of the same file, shared or private, beside another client's reads | Exact, and no partial size, in 4 cases |
| `copy-tree` of 4,000 entries below a default ACL, killed and repeated, then within a mount and back; two `remove-tree` at once | The archives of the copies equal the source's; nothing remains |

Not tested: callers outside the PID namespace, mounts without root, and whether the starved threads reached the longer entry timeouts.

`Mount.pause` hung once in this test: it waits until all threads have stopped, and a thread that is refreshing an inode waits for its own mount.
So a test that pauses a mount during changes of permissions or sizes must send `SIGSTOP` without that wait.

## Not changed

400 threads that each take one exclusive `flock` needed 34 and 37 s, and 28 s on 0.1.0, on a loaded machine.
Each unlock wakes every waiter, and each of them sends a new lock request.
