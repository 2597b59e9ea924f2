# Snapshots of running nodes passed the disk check

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** All three disks of a group were restored from snapshots that were taken while their nodes ran. `status` was `ok` without the later
changes, and feed record numbers were reused. If the metadata server had kept running, its shard could not recover at its next restart, and
`node accept-loss` refused.

**Cause.** The check compared only the disk id and the boot count, which a copy from the same start shares.

**Fix.** Every 30 s, a node whose store has changed advances a progress mark in its identity file, and reports it once it is durable. Every 30 s,
the leader records the marks of up to 32 nodes in the map, those that lag most first. A disk whose mark is below the map's fails the check.
The mark includes the boot count, so a leader of an earlier release that keeps an old mark causes no failure.

**Limit.** A snapshot still passes if the nodes stop within a minute of its first missing write, plus about 1 s per node above 32. Closing that
gap needs a commit of the map service for each write. Deleting `identity` forces the failure, also after the shard is stuck.

**Tests.** `DiskSnapshotTest.SnapshotFromBeforeAWriteFailsTheDiskCheck` fails without the fix. `test_known_issues_outages.py` has the limit.

**Cost.** While clients write: one epoch with up to 32 nodes, and one synced small file on each node, per 30 s.

**A regression.** `RefusedCheckpointTest.ReadsAndRetriesDoNotGrowTheJournal` then failed. A refused feed archive was retried at each new epoch,
and each attempt grows a journal that cannot be trimmed. The marks make epochs recur, so it is now retried only if the map has changed apart from them.
