# One user's stalled page delayed other users' calls

**Found by** an independent test of the mount, by a model. A user's path ended just before a page of a paused file system. Another user's renames then took 15 s.

**Cause.** The mount read 1,024 bytes at the address of a path, on two threads for all users. A page fault in `process_vm_readv` outlasts any timeout, and the caller's death.
Stores to a read's buffer used the runtime's pool in the same way.

**Fix.** A path is read page by page, up to its terminator. `KeyedWorkers` gives each user 8 workers for paths and 1,024 for buffers, and counts a worker until its function has ended.
See [the rule](../caller-access.md).

**Cost.** A second system call for a path that crosses a page boundary.

**Tests.** `PathIsReadWithoutThePageAfterItsEnd` and `StalledFunctionsDelayOnlyTheirKeyEvenAfterACancellation`.
