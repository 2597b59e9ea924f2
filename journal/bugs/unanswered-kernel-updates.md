# A change returned although a live mount had not updated its kernel

**Found by** the author of `confirmation-after-a-timeout.md` and an independent test of it, both models.

**Symptom.** After a write, truncation or `chown` had returned, another mount's kernel could still use the old pages, size or owner.

**Cause.** The shard stopped waiting for a mount's answer after 20 s. It also sent each check only once, and a reconnection drops the queued ones.

**Fix.** No timeout confirms an update. The shard waits until the mount answers or loses the file, and repeats the check every 10 s.
It evicts a mount that has not answered after 60 s, which also ends any deadlock. That timer stops while storage is down or overloaded.

Failing the change with `EIO` was rejected: it has taken effect, so a program that repeats an append would duplicate it.

**Tests.** `KernelCacheTest`; both cases failed before.

**Cost.** A mount that sends requests but receives nothing blocks the writers of its open files for up to 60 s instead of 20 s.

## The mount's own timeouts

A mount without `CAP_DAC_READ_SEARCH` answered after 1 s if its root was locked and no opening thread had a descriptor left. It also answered after a failed
`statx` or after 30 s, and each time recorded the owner as confirmed. It now searches the descriptors of all processes, and repeats the refresh until
the kernel has the attributes or the file is closed. It gives up only if neither a descriptor nor the mount point leads to the file.

The drops before a raise used the runtime's 8 workers, which one blocked page read could occupy. They now have their own pool, and take one worker for each file.

Tests that failed before: `test_truncation_reaches_a_locked_root_after_the_openers_exit[descriptor]` and
`test_truncation_waits_for_a_locked_root_if_no_process_has_a_descriptor`.

The first version deadlocked until an eviction if two mounts truncated one file at once, which the history tests and an independent test by a model showed.
A kernel ignores every refresh throughout its own truncation or extending copy, and that call can wait for the changing client. So the mount answers if the kernel ignores
100 replies in a row. Such a call can therefore still leave an old cached size or owner after an overlapping change, until the next `stat`.
Tests: `test_two_mounts_truncate_*`.
