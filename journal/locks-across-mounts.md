# A lock holder continued through the next mount

## Problem

The fence for [lost locks](lost-locks.md) lived in the mount's process. After a stop or a crash and a new mount on the same directory, `flock FILE COMMAND`
and SQLite reached the new mount by an absolute path, and overwrote another client's update.

## Evidence that a holder remains

| Option | Result |
| --- | --- |
| The shard's expired locks | A clean stop leaves none, another client's lock deletes them, and they say nothing about processes |
| The holders' pids | The process of `flock 9` exits at once, and its shell keeps the lock |
| Any descriptor on the dead connection | Needs no record, but one open log file would fence the host. The kernel lists no FUSE locks in `/proc` |
| A record of the locked inodes, and the descriptors of those | Chosen |

The record is written before the request, so it survives `SIGKILL` of the mount and its watchdog. It needs no sync and no boot id, because it fences nothing without a
descriptor. Processes that have the file open without a lock cannot be told from the holders. A pid would separate them for `F_SETLK`, but a FUSE request does
not say whether a range lock belongs to a process or to an open file description.

**A fence instead of a refusal to mount.** A refusal needs an operator, and meanwhile the holder's path leads to the local directory, where its write succeeds.

**No reclaim.** The new mount sees no unlock on a dead descriptor, so it would block other clients until the close.

## What the first design lacked

- **Device numbers are reused**, and inode numbers are small. So a descriptor counts only if `statfs` fails on it or the record's mount still runs.
- **After `umount -l` the old mount still runs.** Its locks are valid, but a pause can lose them before any local process notices. So they fence the successor too.
  It grants no new ones, because a fence cannot start while files are open. Both mounts signal their presence by locks on the record, which end with their processes.
- **libfuse unmounts by path.** `SIGTERM` to a detached mount removed its successor. A mount now compares the device first.
- **A mapping or a thread can be the only user** of a locked file, so the scan reads those too.

## Another mount point is not fenced

A holder can lock through one mount and write through a second one, which is another client. That mount receives the same requests as from a process without a lock, and knows none of the first one's locks.
It could read the other records of its host, but a paused mount loses its locks without writing anything. So every mount would have to check the others' leases before each change, and fail for all of its
users while one is paused, because the child of `flock --close` cannot be identified. Even that would miss a library client, a local disk or another host. This was not built;
`test_holder_of_a_lost_lock_is_fenced_on_another_mount_point` is an expected failure.

## Cost

A call without a lock has none. An owner's first lock on a file adds a `pwrite` and an `fcntl`, and its last unlock a `pwrite`. Only a mount whose predecessor left locks reads `/proc`.
With about 700 processes on a loaded host, and no holder to find, its first call returned after 0.45 to 0.55 s instead of 0.06 s. Reading every `map_files` directory had taken 1.0 to 1.1 s, so the scan
now searches `maps` for the device first. While fenced, it checks the known descriptors every 100 ms, and scans again only when one is gone.

## Test under faults

Three forms of `flock` appended to one file by its absolute path, beside a second client, while their mount was stopped, aborted, detached or killed and mounted again.
Without the record, 16 of 154 acknowledged updates were missing after 23 restarts, none of them by a detach. With it, none of 293 was missing after 48 restarts, of which 22 began fenced.
