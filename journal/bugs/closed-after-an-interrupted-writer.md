# The feed reported a half-written file as closed

**Found by** an independent test of the feed, by a model.

**Symptom.** After `SIGTERM` or `umount -f` of a mount, a writer's next call gave `ENOTCONN`, but the feed had `close_reason=closed`.

**Cause.** A client that stops reported every open file as closed. That is right for a library, whose own program disconnects.

**Rule and fix.** `closed` needs evidence that the writer has closed the file. A mount that ends commits the streams of the other files and reports nothing, so their shards report `evicted`.

Treating each unreleased handle as open would be wrong after `cp && umount`: the release is asynchronous, and the unmount discards it. Every `close` does wait for its flush.
So a handle counts as closed if a flush has followed its last write, and a scan of `/proc` finds no process that still has the file.

**Cost.** One hash table operation for each write and close, and that scan at the end of a mount with such a handle.

**What remains.** After `umount -f`, a writer that has closed a duplicate since its last write, and exits before the scan, still counts as having closed the file.

**Tests.** `test_end_of_a_mount_reports_its_open_files_as_evicted`, which failed before, and `test_unmount_directly_after_a_close_reports_that_close`.
