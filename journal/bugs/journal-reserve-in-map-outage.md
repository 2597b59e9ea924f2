# Locks stopped a full shard for good during a map outage

**Found by** a model's audit of the documents, which stated it as a limit.

**Symptom.** On a full cluster without a map leader, lock requests used up the journal's reserve. Reads and `rm` then
stopped too, and stayed so after the map service had returned, because a compaction needs some of that reserve.

**Cause.** Locks, feed acknowledgements and clock barriers had no admission. Only compaction bounded them, and it needs
the map service.

**Fix.** While a node is full and the journal is at its limit, they wait once it has grown by its quota since the last
checkpoint or compaction attempt. Unlocks are bounded by locks, and new sessions by the clients that are already registered.

**Test.** `RefusedCheckpointTest.LocksDuringAMapOutageDoNotExhaustTheReserve`.

**Cost.** In such an outage these requests wait somewhat earlier than the shard used to stop.

**Nodes that fill during the outage.** An independent test of the core, by a model, stopped a shard for good on nodes that were nearly
full when the outage began: with locks on nodes of 64 MiB, and with `setxattr` on nodes of 1.5 GiB. Both limits depended on the map's full
flags, which cannot change then. Each response to a journal append now says whether the node is above its limit for namespace growth.
Until its next manifest commit, the shard treats that like a flag. Always assuming full nodes in an outage was rejected, because an empty
cluster would then stop 16 times earlier. The test is `StoppedConsumerTest.MapOutageOnNearlyFullNodesDoesNotExhaustTheReserve`.

**What remains.** A shard that only serves reads renews its lease with empty batches until a checkpoint has failed, so a
much longer outage could still use up the reserve. A map outage also ends all changes at the journal limit, and
the shard after its spare segments; both end with the outage. Removing those limits
would need segments and manifests that a shard commits without the map service, which is what fences a deposed writer.
