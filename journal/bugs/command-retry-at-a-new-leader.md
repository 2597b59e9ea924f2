# A retried command failed although it had taken effect

**Found by** a review of the retry of `node remove`, by a model.

**Symptom.** After a change of the map leader, `node remove` reported that the node it had removed did not exist. `node accept-loss` and
`map restore` ("nothing to restore") had the same fault.

**Cause.** The ids of applied requests were only in the leader's memory, and a restore had none.

**Fix.** The last 128 ids are committed with their edits, in the head record of the unreleased state format 3. `shard add` and
`key create` already recognize a retry from the map, and the other commands of the map service are idempotent.

**Tests.** `PlacementTest.RetryOfARemovalSucceeds` and `RestoreTest.RetryOfARestoreSucceeds`. **Cost:** up to 1 KiB per write to etcd.
