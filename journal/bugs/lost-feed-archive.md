# A consumer could not continue after a lost archive

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After `accept-loss`, a lagging consumer got "is not retained" for ever, and so never its `rollback` record.

**Cause.** Lost blocks stay in the archive's index. One of them failed a whole batch of blocks, and the error did not say where to continue.

**Fix.** The blocks before a lost one are delivered. The error then names the `feed ack` that skips only lost records. Skipping them
automatically was rejected, because the consumer would miss changes without notice.

**Test.** `test_error_names_the_command_that_skips_a_lost_archive`. **Cost.** A long gap needs several such commands.

**Open.** If only some shards roll back, the others keep inodes without names, or names without inodes. No fix was attempted;
`test_rollback_of_one_shard_leaves_a_consistent_namespace` is an expected failure.
