# `execve` after a hole punch deadlocked the whole mount

**Found by** an independent test on Debian's Linux 6.12.100, by a model. A user punched a hole and called `execve`. Every later call on the mount hung.

**Cause.** The event loop polled `/proc/TID/syscall` to learn whether the thread had applied its reply. That file takes `exec_update_lock`. This kernel holds the lock
while it flushes `O_CLOEXEC` descriptors, and the flush needs the event loop. Linux 6.12.124 and 7.3 flush earlier.

**Fix.** The event loop reads the call only of [a pinned thread](../caller-access.md). `ReadBlockedCall` reads that of any other on a worker, with a timeout of 1 s. Four places needed it:
the wait for a change's reply, the create barrier, the threads that may zero a page, and a readahead, whose thread does not wait for it.
A page read that has waited for such a result is repeated, because its data may be outdated by then.

Checking first that the thread is not in `execve` would race, and so would any state in `/proc`.

**Cost.** A round trip to a worker in those waits, unless the thread is running. No create, write, close or rename without a conflict reaches them.

**Tests.** On 6.12.100 under QEMU, the original case hung at its 41st attempt before, and passes all 100 now. The fake inspector fails a test whose event loop reads a thread in `execve`. See `WaitForAZeroingDoesNotBlockOnAThreadInExec`,
`WalkDoesNotWaitForAThreadThatIsInExecAfterItsLookup` and `ThreadThatIsInExecAfterItsStatBlocksNoRead`.
