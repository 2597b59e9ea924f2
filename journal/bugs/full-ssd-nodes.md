# Full SSD nodes stopped every shard

**Found by** an independent test of the core, by a model.

**Symptom.** With five small `ssd` nodes and three large, empty `hdd` nodes, a growing namespace or a stopped consumer made every call
hang. No pool was flagged full, and nothing could be deleted.

**Cause.** Only placement knew that the metadata and feed pools use the SSDs alone. The full flag and the capacity, from which the limits
of the journal and the feed follow, counted all nodes. So the journal used up its own reserve.

**Fix.** All three take a pool's nodes from `ClusterMap::ListPoolNodes`.

**Test.** `FullFlagTest.MetadataPoolOnSsdsIsFullOnlyOnceOtherNodesAre`. **Cost.** Earlier checkpoints if the SSD nodes are very small.

## A returning SSD node

**Found by** an independent test of that fix, by a model. While one of five SSD nodes was out, the namespace grew on the hard disks beyond
the SSDs' capacity. When the node returned, the pool switched back and checkpoints failed. In one run, `mkdir` still gave `ENOSPC` 100 s
after everything was deleted.

**Cause.** The choice of nodes depended only on the count of SSD domains. Adding small SSD nodes to a cluster of hard disks had the same effect.

**Fix.** The leader sets `exceeds_ssd_space` on the metadata pool while its groups outside the SSDs hold more than half of the SSDs' free space.
The metadata and feed pools then use all nodes. The flag clears at a sixth: each switch retires the other class's groups, and the upload of
a checkpoint takes twice its size from that space before its source is deleted. The rule needs no history, so it also ends an existing outage.

**Tests.** `test_device_classes.py` fails without the fix. `SsdSpaceTest` covers both directions.

**Cost.** One field in the map, which earlier releases ignore. Journals can stay on hard disks while the SSD nodes are nearly full.
