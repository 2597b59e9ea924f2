# Open limits of locks and split directories

Earlier reviews by models listed these. `test_known_issues_waits.py` has a test for the first two. None of the fixes
below was built.

| Limit | Why it remains |
| --- | --- |
| A dead client blocks others for about 12 s, even a nonblocking lock | A dead client and a paused one look alike, and a paused one may use its cache until its lease ends. An early `EAGAIN` would be wrong if the holder's `close` had already returned |
| Lock deadlocks across shards are not detected | A shard knows only its own waits (`lock-deadlocks.md`). POSIX makes `EDEADLK` optional |
| In the feed, a change on a shard whose clock is behind can leave a split directory's times unchanged | The shard would have to ask every other partition before each change |
| 400 waiters for one `flock` take about 35 s | Letting one waiter per client ask at a time is not enough: a waiter that upgrades its own lock would queue behind one that waits for that lock |

## The split cache

A reading suggested that `SplitCache`, which forgets everything at 16,384 partitions, could break a pending mutation. A
request to an outdated partition gets `kMoved` and is repeated, so no such path was found. A build that cleared the cache
at every 23rd reply passed the namespace tests of splits, listings and times, and the split simulation under random faults.
That was not tried on real processes.
