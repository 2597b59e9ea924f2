# A blocklisted storage node stayed up after a restore

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A storage node that was not restarted after `map restore` refused every request, but counted as up, so repair never ended.

**Cause.** The restored map names the node's blocklisted instance, and the leader accepted its heartbeats.

**Fix.** The heartbeat of a blocklisted instance fails, so the node exits, as the manual says.

**Test.** `test_restore_ends_a_storage_node_that_is_not_restarted`. **Cost:** none.
