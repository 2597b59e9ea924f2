# `copy_file_range` could write its data twice

**Found by** a review of the mount's code, by a model. Pausing the storage nodes during a copy reproduced it.

**How it showed.** If a process first loaded a page of the target during the copy, the bytes were written twice. The
second write could undo a store or another client's write that had already seen the first.

**Cause.** After a copy, the kernel discards the target's pages with their stores. So the mount answers `EOPNOTSUPP` if
pages have appeared, even after its write, and the kernel repeats the copy as writes.

**Fix.** The copy holds page reads during its write, so that they get the new content. The thread's record keeps what
was written, and `TakeAppliedCopy` acknowledges the repeated writes without applying them.

**Rejected.** Holding the page read until after a successful reply still races with the discard. Always falling back
for a target that is open with `O_RDWR` makes one durable write per 64 KiB.

**`O_TRUNC`.** The same review suspected that an open could fail after its truncation. The step after it cleared the
setuid bit, which the shard's truncation already does, so it was removed. An eviction can still fail the open then,
as it can any change.

**Test.** `test_copy_is_written_once_if_its_target_is_mapped_meanwhile`.
