# `chmod` of a directory gave `ESTALE` beside two removals

**Found by** the checker, in a long scenario without a fault: 1 of 18,974 calls.

**Cause.** A `chmod` whose directory is removed after the lookup gets `ESTALE`, and the kernel restarts it, but only once. Other clients
created and removed the name again during the second attempt.

**Failed attempt.** In commit 595e8df, the mount resolved the thread's last name again and changed the directory that it found.
An independent test of it, by a model, found two worse bugs, so it was undone:

- A path through a bind mount or `/proc/self/fd` that ended in the same name changed the wrong directory.
- The kernel had checked capabilities and the setgid bit against the removed directory, not against the new one.

**Rejected by reasoning.** Reporting success for the removed directory, because the feed would have no record of it. A record of recent
removals in the shard, because it needs a protocol change and a failover loses it.

**Fix** (`fuse/restarted_change.h`). Only the error changes. If the second attempt's `setattr` directly follows the lookup that found the
removed inode, the mount looks that name up again. It gives `ENOENT` if the name is missing, or if its inode has a `name_change_count` of 0:
that inode was created under this name, so the name was missing just before, and that was during the call.

**Cost.** One more lookup in a call that would have failed anyway.

**Still `ESTALE`.** A name that a `rename` or a `link` has restored, since it may never have been missing. Calls with a permission check
between the lookup and the change: `setxattr`, and `utime` by a user other than the owner. The checker makes none of these on a directory.

**Test.** `test_mount_removed_directories.py`. The checker's nested keys without pauses, with 16 processes on three mounts and the library,
gave 24 `ESTALE` in 18,698 calls before the fix, and none in 22,829 after it.
`test_mount_kernel_limits.py` shows that the remaining `ESTALE` has no effect.
