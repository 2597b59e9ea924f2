# Waiters for one lock took a quadratic number of requests

**Found by** the [review of the mount's protocols](../mount-review.md), and again by an independent test, both by models.

**Symptom.** 400 threads that each took one exclusive `flock` needed 244,000 requests and over 30 s.

**Cause.** An unlock ended the long poll of every waiter. Each then requested the lock, and all but one polled again.

**Rule.** An unlock answers only waiters that can all get the lock.

**Fix.** When a shard ends the wait for an exclusive lock, `LockOffers` keeps conflicting waits pending until a lock on the file is taken, or for 200 ms.
An offer refuses no lock, so nonblocking requests and the detection of deadlocks are unchanged. It also serves the clients of earlier
releases, and waiters on different hosts, which a queue in the client would not. The 400 threads take 869 requests and 1.5 s.

**The first fix was incomplete,** as an independent test by a model showed. Once the queue outlasted a poll of 2 s, all waits ended together as "free".
Each loser then sent an unlock that changed nothing but removed the offers, so the state never ended: 100 waiters on disks of 10 ms got about one lock a second.
An unlock now keeps the offers, and a poll that ends beside one reports a conflict, which clients repeat. Those 100 locks take 549 requests and 4.8 s.

**Cost.** A waiter that is killed at that moment delays the next one by 200 ms. The shard still checks each waiter after each change, in memory.

**Tests.** `FileLockTest.UnlockEndsOneExclusiveWaitAtATime` and `OfferOutlastsARedundantUnlockAndTheDeadlineOfOtherWaits`.
