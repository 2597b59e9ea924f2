# Deadlocks of `fcntl` locks

**Found by** a review of the mount, by a model. Two processes that each waited for the other's lock waited forever. Linux gives
one of them `EDEADLK`.

**Cause.** A wait is a sequence of long polls, which no shard recorded.

**Fix.** A shard keeps its running polls as a wait-for graph, and each poll searches it for a cycle. A false `EDEADLK` would be
worse than the wait, so:

- A poll can outlast an interrupted wait. A cycle therefore counts only after the shard has answered its other polls, and each
  has been repeated. Nothing needs to survive a failover.
- Linux reports no deadlock among `flock` or open file description locks. FUSE does not identify the latter, so the mount reads
  the caller's system call, and only `F_SETLKW` takes part. The libraries' locks belong to handles, and do not.

**Tests.** `test_mount_lock_deadlocks.py`. Its first case was an expected failure.

**Cost.** One read of `/proc` for each wait.

**Still open.** A cycle across shards, for which the shards would have to exchange waits (an expected failure in
`test_known_issues_waits.py`), and callers whose system call the mount cannot read.
