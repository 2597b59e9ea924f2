# A rejoining etcd member can exit beside one that keeps failing (open)

**Found by** `test_failing_etcd_member_does_not_keep_another_from_rejoining`, which failed in one of four runs of the suite on one day.

**Cause, from the logs.** The member took the join lock after its 20 s timeout. Its etcd then exited with `error validating peerURLs`, probably because
the previous holder was still replacing its own id, so that the membership changed between this member's addition and its start.
The test starts the member only once.

No fix was tried. After a forced takeover of the lock, the member could wait until the holder's membership change has ended.
