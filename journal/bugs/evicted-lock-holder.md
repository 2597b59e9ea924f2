# An evicted lock holder's calls on other files succeed

**Found by** an independent test of the clients, by a model. It is still open.

**Symptom.** `flock FILE COMMAND` lost an update with exit code 0. An evicted SQLite writer opened the rollback journal by name, and
overwrote that of a healthy client, whose rollback then left 569 of 1,000 rows changed.

**Cause.** The mount rejoins by itself, and only descriptors from before the eviction fail. A lock is advisory, so nothing
tells the mount which other files it protects, or which processes rely on it.

None of these designs was built:

| Refuse new changes by | Why it is not exact |
| --- | --- |
| The thread or process that took the lock | It misses `flock FILE COMMAND`, where a child writes, and `flock 9` in a script, whose locker has exited |
| Each process that has the lock's descriptor | It misses `flock --close` and children of an `fcntl` holder. It needs `/proc/PID/fd`, so ptrace access, at each change |
| Those, and their descendants | It misses orphans and servers that act for the holder. A shell or scheduler with one lock file would fail all its later jobs |
| Every process, until the last such descriptor is closed | It misses nothing, but one idle holder makes the whole mount read-only, although new opens must work after an eviction |

Each of them also fails the unrelated threads of a holder, unless it is limited to the locking thread, which misses thread pools.
The checker is such a program: its lock threads share a process with the other workloads. Killing the holder instead has the same
gaps as the first row, and takes the promised `EIO` from programs that handle it.

**What a program can do.** Write through descriptors that it opened before it last used the lock's descriptor successfully. An eviction fails all of those together.

**Test.** `test_evicted_lock_holder_loses_no_update` is an expected failure.
