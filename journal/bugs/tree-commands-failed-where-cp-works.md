# The tree commands failed where `cp -a` and `rm -r` work

**Found by** an independent test of the tree commands, by a model. The tests are in `test_tree_command_hosts.py`.

| Symptom | Cause | Fix and cost |
| --- | --- | --- |
| A copy into itself through a bind or subdirectory mount ran until the space ended | The check followed `..`, which leaves the mount | If the two paths can be on two mounts of one file system, the command first searches the source's directories for the destination. That costs one more listing. The walk also skips the destination wherever it meets it |
| `EMFILE` at a depth of 1,100, or in 64 subtrees of depth 20, with 1,024 descriptors | Each thread kept all its ancestors open | A cache closes the least recently used directories, and opens them again by name, with a check of the inode number. It keeps only the ancestors at a distance of a power of two: with all of them, the source's and the destination's evicted each other, and a copy took three times as long. A low limit also lowers the thread count |
| One large extended attribute stopped every run to ext4 | Its `ENOSPC` was taken for a full destination | It fails only that entry. A removal no longer stops at any `ENOSPC`, because its other entries can free space |
| Every entry of another user failed in a user namespace | `chown` gives `EINVAL` for an unmapped id | That counts as a missing privilege, also for the root of such a namespace. For the host's root it stays an error |
