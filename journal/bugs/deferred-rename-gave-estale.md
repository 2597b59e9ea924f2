# A deferred rename of a directory gave `ESTALE`

**Found by** the promise checker, in three fault scenarios. It reported a `link` that had waited for a failover. For a key of directories, that operation is a `mkdir` and a `rename`.
Three attempts to explain or reproduce it failed, because they took it for the system call `link`.

**Cause.** The kernel restarts a call only once. A [deferred rename](deferred-renames.md) uses that restart, and so requires a target without a directory. But another client could create one there during the wait.
The second attempt then expected that directory, and failed with `ESTALE` if it had been moved away again. The code is the same in 0.3.0. Nothing was changed by such a call.

**Rule.** No request of a second attempt may depend on what its lookups found.

**Fix.** The thread keeps the target of a directory's deferred rename, and its lookup as a rename's new name gets a private node, as in a restarted removal. That needs no expected inode.
The record of a restarted removal was not reused: it has no parent, so it would also detach a source of the same name, and it would apply to the thread's later lookups if the kernel refused the second attempt.

**Test.** `test_deferred_rename_survives_a_target_that_is_created_and_moved` failed in three of three runs before, and passed in five of five. No independent test has tried the fix.

**Cost.** If such a rename fails, the directory that has appeared at its target is detached from its users on this mount, as after a restarted removal.
