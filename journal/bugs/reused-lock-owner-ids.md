# A lock was granted twice after the kernel reused its owner id

**Found by** an independent test of the mount, by a model.

## How it showed

1. A process was killed while another had unwritten stores to the file. Its exit later released the `fcntl` lock of a new process, and its own lock outlived `waitpid`.
2. A mapping kept an open file description lock after the `close`. The next open on that CPU got the same exclusive lock, and its close released both.

## Cause

The kernel's owner id is a scrambled address: of the descriptor table, or of the `struct file`. The mount sent it to the shard. A killed caller's
flush is answered early, which frees the table, but its handler unlocked after the writeback. With a hidden inode, a mapping keeps the backing file and not the visible one.

## Rule and fix

An owner id is used only while the kernel pins it: during its request, and while a file through which it has made a lock request is open.
`LockOwners` translates it to an id that is never reused, and only that id reaches the client.

| Use of `lock_owner` | Bound to |
| --- | --- |
| `F_SETLK`, `F_SETLKW`, `F_GETLK` and their `F_OFD_` forms | A translation that is made while the request is unanswered |
| The flush of a `close` | The same. For a killed caller, the unlock is queued before the early answer, and waits in the client for the writeback |
| The release of a file | Nothing: it ends the translations of that handle. The locks end with the last mapping |
| `flock` | Not used; the owner is the handle |
| A read, in the handler, the dispatcher and the reply table | Only compared with 0 |

A release is a background request, so it can arrive after the next description's lock request. If an id comes with a handle that it has not used,
while other handles keep it, the mount reads the caller's command in `/proc`: a description has only one handle. If the call is unreadable, as that of a
32-bit program, the mount first reads all queued releases. That misses only a release which the kernel still holds back, as beyond `max_background`.

**Rejected.** Choosing the owner by `/proc` for each request would give one owner two ids if one inspection failed. A translation for each file
would hide deadlocks across files.

**Cost.** One read in `/proc` when a process first locks through a further file. A `close` by a process without locks no longer calls the client.
The unlocks of a mount wait for the writeback in a killed lock holder's flush, as for any abandoned change.

**Tests.** `tests/integration/locks/test_reused_lock_owners.py`, both of which failed before, and `lock_owners_test.cc`.
