# A running mount confirmed its eviction before its kernel had dropped its pages

**Found by** two independent tests, of the core and of the clients, by a model. For up to 0.6 s after `client evict`, old mappings and `sendfile`
returned overwritten bytes or a false end of file, although the other client's write had returned.

**Cause.** The eviction handler only started the drops. The client confirmed at once, so the shards stopped waiting for its lease.

**Fix.** The confirmation waits until every evicted node has lost its pages and has the evicted size. The rejoining does not wait.

**Test.** `test_change_waits_until_an_evicted_mount_has_dropped_its_cache`. Both cases failed before.

**Cost.** Other clients wait for the drops, at most until the lease is over.
