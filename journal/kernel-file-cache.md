# Stale pages and sizes of open files

## Found by

Listed as exceptions in `posix-exceptions.md`, and reproduced on real processes by a model's independent test of the known bugs.

## How it showed

For up to a second after another client's change had returned:

- `copy_file_range`, `sendfile`, `splice` and AIO reads ended at the old size, or returned old bytes.
- A read-only mapping showed old bytes, and a load from an appended page gave `SIGBUS`.

Until the next `stat`, the position after an append was too low, and `fchmod` gave the new owner `EPERM`.

## Cause

The kernel answers these calls from its cache. Nothing told a mount of a change, so it polled once a second.
The exact fix had been rejected because it lets a reader's kernel block a writer.

## Fix

The shard already knows who has a file open: `READ` turns into `OPEN` at its revocation. A session now says whether it is a mount.

1. While another mount has the file open, a writer gets a shared stream, so each write is a commit.
2. The response to the commit, or to a setattr, says whether there is such a mount. The writer then sends `RefreshMounts`.
3. The shard sends each mount a check with the attributes. The mount drops the pages, raises the size, and calls `statx` if the
   size must fall or the owner has changed. Then it answers.

A page grant stays exclusive. Before it starts, the other mounts drop their pages; their next load revokes it. A write that
extends the file under it commits and sends `RefreshMounts` too. An open fetches the size once more, after it is registered.
The poll remains for a writer that dies between its commit and `RefreshMounts`.

## `SEEK_END` beside short page reads

The independent test still got offsets that the file never had: 1 in 28,000 calls after the fix above. The kernel lowers its size
to the end of a short page read, which is the page's offset if that lies beyond the file's end. If another update overtakes the read, it
serves the page's zeros instead. So before such a reply, a worker calls `statx`. That stores the true size and then blocks on the
read's page, which its `wchan` shows. If the file has grown meanwhile, the read is repeated, at most 8 times.

The first version took 300 ms per truncation. The getattr of that `statx` waited for a notification that waited for the held page, and
each drop waited for the inode lock of an `lseek`, although no page was writable.

Test: `test_copies_beside_remote_truncations_leave_only_real_sizes`, which failed before. The checker no longer accepts a larger `SEEK_END`.
It costs a `statx` for each read of the last page of a file that has shrunk while the mount knew it.

## A locked root

An independent test by a model blocked a `mkdir` in the root behind a dead client. Each `statx` then waited for the root's lock, because it
found its file by a special name there. The size was not lowered, and the blocked calls filled the workers that also raise sizes. They now have their
own workers, and use a descriptor of the thread that last opened the file. The special name remains for a mount without ptrace access, and for a
file that this thread no longer has open. Test: `test_truncation_reaches_a_mount_whose_root_is_locked`, which failed before.

## A `flock` that outlived `close`

Readahead for a mapping keeps the kernel's file open, so its release came after `close`, and another client got `EAGAIN`. The holder's
answer to a lock check now waits for the file's page reads in progress. The kernel queues the release within the last reply.
A read that an overloaded mount has received but not started is not waited for. Synchronous readahead was not tried: it can lock pages
whose read the mount has not received, which an eviction would wait for.

Test: `test_flock_ends_with_a_close_during_readahead`, which failed before.

## Designs that deadlock

These were rejected by reasoning, not built.

- **Update the kernel at the revocation of `READ`.** The new size is not known yet, and a contended file has no grant.
- **Wait inside the commit.** The writer then holds its stream, which a reader's page fault may have to revoke, while the drop
  waits for that fault. A new page grant has the same cycle. It gives up 20 ms after its revocation, and doubles that for each attempt.
- **Let the mount fetch the attributes.** That waits for a revoked page grant, whose writebacks wait for the holder's
  `ftruncate`, which waits for the answer. So the check carries them.

## What remains

- The waits for the kernel had timeouts, which gave wrong answers; see `confirmation-after-a-timeout.md`.
- A mount that is stopped or cut off cannot update its kernel. No FUSE setting gives pages or sizes a timeout.
- While a change is in progress, one mount can see it before another mount's cached pages do.
- The position after an append is the cached size plus the count. The reply has no offset, and no request sets the position,
  so it is wrong if another client's append falls between the start of the call and its commit.

## Tests

`test_mount_open_files.py`; every test failed before. `test_mount_unreadable_calls.py` now expects success from two appends
that used to be refused.

## Cost

- A write to a file that another mount has open takes a commit and a round trip to that mount, and drops all of the file's
  pages there. That includes a mount that only writes the file.
- A dead or paused mount with the file open blocks its writers until its eviction.
- After a failover, shared streams wait for the reconnect window, even if no mount has the file open.
- The open of a contended file takes one more query, and an extending write under a page grant one more commit.
