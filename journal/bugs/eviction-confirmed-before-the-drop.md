# A running mount confirmed its eviction before its kernel had dropped its pages

**Found by** two independent tests, of the core and of the clients, by a model. For up to 0.6 s after `client evict`, old mappings and `sendfile`
returned overwritten bytes or a false end of file, although the other client's write had returned.

**Cause.** The eviction handler only started the drops. The client confirmed at once, so the shards stopped waiting for its lease.

**Fix.** The confirmation waits until every evicted node has lost its pages and has the evicted size. The rejoining does not wait.

**Test.** `test_change_waits_until_an_evicted_mount_has_dropped_its_cache`. Both cases failed before.

**A regression of that fix,** found by an independent test of it, by a model: in 4 of 96 evictions, other clients waited for the whole lease. A page read
or a seek repeated its query on the next instance, where it waited for the confirmation, and that for the call's lock. Both now query through their
handle, which fails at the eviction. The longest wait in 190 such evictions was then 1 s. The test is `test_evicted_call_does_not_wait_for_the_next_instance`.

**Cost.** Other clients wait for the drops, at most until the lease is over. On a read-only mount, which refuses the lock probe, they wait 5 s if
the last seeking thread is stopped.
