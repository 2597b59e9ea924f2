# A rejoining etcd member exited beside one that kept failing

**Found by** `test_failing_etcd_member_does_not_keep_another_from_rejoining`, which failed in one of four runs of the suite, and then in 2 of 30
runs on a loaded machine. Each time, etcd-1's etcd exited with `error validating peerURLs ... member count is unequal`.

**Cause.** A joining etcd compares `--initial-cluster` with the member list of one peer, and exits if the URLs differ (`NewServer`,
`ValidateClusterAndAssignIDs`). The join lock timed out 20 s after the holder's *first* acquisition, so that a failing holder could not starve
the others. That holder began a new attempt every second, so the takeover could fall into one: etcd-1 added itself between the removal and the
addition of etcd-0, and started with four URLs against five.

**Fix.** The lock is a lease, and fairness is a separate rule.

- It times out 20 s after its latest write, so every attempt has the whole timeout.
- Before each step, and before it executes etcd, the holder renews a lock that is older than 5 s, with a compare-and-swap. If it has lost the
  lock, the same process begins its admission again.
- A member that finds its own lock of a failed attempt releases it if another member announces that it waits. It takes it again after that
  member has joined, or after 20 s.

**Rejected.** Running etcd as a child and restarting it holds for any timing, but the node's pid would no longer be etcd's, which signals and the
lock files rely on. etcd's membership calls take no guard, so they cannot be fenced. A holder that stalls for over 15 s between a renewal and its next
change, or etcd's comparison, can therefore still make one etcd exit. That loses nothing, and systemd restarts it.

**Tests.** `test_etcd_join_lock.py`. `test_lock_does_not_time_out_during_a_later_attempt` delays the holder's etcd across the old deadline, and
fails without the fix with the same message. The other test covers the timeout, which the original test no longer reaches. The original test,
unchanged, passed 48 of 48 runs. One experiment paused a holder after its addition until another member had joined: its etcd exited before
the fix, and it joined after it. That depends on timing, so it is not in the suite.

**Cost.** One more etcd write for each release or renewal, and none in an ordinary join. A member of an earlier build that keeps failing never
releases the lock, so it keeps an upgraded member waiting until it is stopped, repaired or upgraded.
