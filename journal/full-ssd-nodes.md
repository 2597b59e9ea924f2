# Full SSD nodes stopped every shard

**Found by** an independent test of the core, by a model.

**Symptom.** With five small `ssd` nodes and three large, empty `hdd` nodes, a growing namespace or a stopped consumer made every call
hang. No pool was flagged full, and nothing could be deleted.

**Cause.** Only placement knew that the metadata and feed pools use the SSDs alone. The full flag and the capacity, from which the limits
of the journal and the feed follow, counted all nodes. So the journal used up its own reserve.

**Fix.** All three take a pool's nodes from `ClusterMap::ListPoolNodes`.

**Test.** `FullFlagTest.MetadataPoolOnSsdsHasNoSpaceOnOtherNodes`. **Cost.** Earlier checkpoints if the SSD nodes are very small.

## Open: a returning SSD node

**Found by** an independent test of that fix, by a model. While one of five SSD nodes was out, the namespace grew on the hard disks beyond
the SSDs' capacity. When the node returned, the pool switched back and checkpoints failed. In one run, `mkdir` still gave `ENOSPC` 100 s
after everything was deleted.

No fix was built. A fallback to hard disks needs a state in the map with hysteresis, because each switch retires the other class's groups.
`test_returning_ssd_node_leaves_space_for_checkpoints` is an expected failure for the failing checkpoints.
