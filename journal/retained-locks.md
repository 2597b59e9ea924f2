# Lock changes without a journal commit

## Problem

A trace of 500 SQLite transactions with a rollback journal had 22 durable commits for each: 10 writes, a create, an `fchown`, an unlink, and
9 lock changes. A query that writes nothing makes 4 lock changes.

## Options

| Option | Result |
| --- | --- |
| The shard answers before it has journaled a lock | Not built: its successor would not know the locks, or which files to poison, until every client has reconnected |
| A delegation of the file's locks, which the shard revokes | Not built: a new capability and stored format |
| Asynchronous unlocks | Not built: it saves only 4 of the 9, and the next lock must still follow them |
| **The shard keeps unlocked ranges for a short time, and the owner reuses them** | Built, in the client alone |

The kernel reports a close late, so a shard already asks the holder before it reports a conflict. The holder now also releases its
retained ranges before it answers. For the shard, a failover and an eviction, the owner simply holds its locks a little longer.

| Risk | Rule |
| --- | --- |
| An evicted client locks a range that another has taken | It needs a valid lease, and locks expire only after that |
| A blocking request asks no holder, and could starve | Ranges are released after 100 ms, and the next 16 changes go to the shard. A conflict stops retention for 2 s |
| A retained range completes a cycle of waits, which gives a false `EDEADLK` | A client releases all ranges before it waits, and retains none meanwhile |
| An interrupted caller cancels a release, which arrives after the range is locked again | One background task sends all releases, under the file's mutex |
| An eviction poisons a file whose lock was already released | Nothing is retained under a page grant |

## Result

On tmpfs, on an overloaded machine, 500 transactions took 7.33 and 6.67 s against 9.66 and 8.98 s, alternately.

An independent test, by a model, found no wrong answer in 4,084 handoffs of POSIX, open file description and `flock` locks beside failovers. SQLite in
three journal modes kept all of 3,892 commits from two mounts through three evictions and three pauses of 18 s. It did not test blocking requests or partitions, so
the option stays off by default.

Tests: `RetainedLocksTest`, which compares every answer with a model through failovers, `RetainedLockFaultsTest` for blocking requests and partitions, and `test_retained_locks.py`.
