# A linked io_uring write destroyed another client's appends

**Found by** an independent test of the clients, by a model. A thread called `pread` while its linked write was pending. With `RWF_APPEND`, 610 of another mount's 887 appends
were overwritten. With a write that failed, 412 of 773 were truncated away.

**Cause.** io_uring runs such a write when its thread next leaves the kernel, and `/proc/TID/syscall` then still shows the finished call. The mount took that call's flags for the
write's, and the kernel's rollback for an `ftruncate`. Comparing the call's number or arguments with the request would fail for a `pwrite` in place of the `pread`.

**Fix.** A call's arguments decide a result only after `ConfirmSystemCall` has found no function of io_uring in the thread's kernel stack. That covers appends, rollbacks,
split writes, split reads, and the mount's store to a read's buffer. The last three could take the other call's buffer.

**Cost.** A read of `/proc/TID/stack` for a split call, for a truncation to the cached size, and for a write at the cached size that the client cannot append to its exclusive stream.

**Tests.** `IoUringWriteAtTheEndOfAnotherCallKeepsTheRemoteAppend`, its sibling for the rollback, and `IoUringWriteAtTheEndOfAnotherWriteDoesNotTakeItsBuffer`.
