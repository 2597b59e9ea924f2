# Repeating the mount command gave every user `EIO`

**Found by** an independent test of the operator's tools, by a model.

**Cause.** A second `epochfs mount` on the same directory hid the first. If any job held a lock, the new mount was fenced until that job ended, and the first granted no new lock.

**Fix.** Directly before it mounts, the command looks up the directory's topmost mount in `/proc/self/mountinfo`, and fails if that is EpochFS. An earlier check would let
two commands pass that both wait for the cluster. The fence remains for a mount that `umount -l` has detached, and for two commands within the same milliseconds.

**Cost.** Replacing a mount now needs `umount` or `umount -l` first.

**Test.** `test_repeated_mount_is_refused_and_fences_nobody`, which failed before.
