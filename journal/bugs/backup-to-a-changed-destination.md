# The backup script kept an earlier version on a second disk

**Found by** an independent test of [the previous fix](equal-size-and-mtime.md), by a model. Two disks alternated at one path, and a file was replaced by one
with the same size and mtime. Only the next run's disk got it, and every run exited with 0. A destination that was rolled back did the same.

**Cause.** The list of copied files was keyed by the destination's path, so it was no evidence about the destination's content.

**Rule.** A file is skipped only with evidence of equal content, and that evidence must follow the destination.

**Fix.** Each run writes its name to a marker at the destination, after the last changed file, and keeps its list under that name. The next run takes the list that the
marker names. A missing or unreadable marker, or one whose list a later run has replaced, causes a full transfer. Each disk keeps its own list, so alternating disks stay incremental.

| Rejected option | Why |
| --- | --- |
| Remember the ctimes at the destination | rsync cannot list them, and the recommended `cp -al` changes all of them |
| An extended attribute as the marker | Not every destination has them, and it takes another tool |
| A marker beside the destination | It is on another disk if the destination is a mount point |

**Limit.** The marker says nothing about single files that someone replaces at the destination, with equal size and mtime.

**Cost.** One file in the copy, two short runs of rsync, and one full transfer after the script is replaced.

**Tests.** `test_backup_script_updates_each_of_two_alternating_disks` and `test_backup_script_updates_a_destination_that_was_rolled_back`.
