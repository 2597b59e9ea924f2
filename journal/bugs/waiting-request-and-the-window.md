# One waiting call got a healthy mount evicted

**Found by** an independent test of the core, by a model. A rename waited for another shard while the mount made 65,536 more changes.
All its changes on that shard then stopped, and another client's `stat` led to its eviction.

**Cause.** The request window counted from the oldest unanswered request. The commit that would release a revoked stream was never sent.

**Fix.** Once a request is half a window old, the client confirms the later ones, and lists it as an exception. The shard keeps its result.
Only reporting the delayed commit would prevent the eviction, but two clients could then wait for each other's streams for good.

**Test.** `HealthyClientTest.WaitingRequestDoesNotExhaustTheRequestWindow`.

**Cost.** A few bytes in each request for each such call. Beyond 4,096 of them on one shard, the window can still be exhausted.
