# `shard add` after a forced restore halted the map service

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After a restore from a backup that preceded a shard, adding a shard gave `etcd_state_lost`.

**Cause.** The new shard had the discarded one's id, and its manifest started at version 1. The storage nodes still had the old manifest, with
a higher version, which is their evidence of a rollback. A later restore could also hand that manifest to the new shard.

**Fix.** An added shard's manifest starts empty, with the epoch as its version. Each restore raises the epoch by 2^32.

**Test.** `test_shard_is_added_again_after_a_restore_without_it` fails without the fix. **Cost:** none.
