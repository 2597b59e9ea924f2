# A forced restore of a backup from before two restores halts again (open)

**Found by** an independent test of the restore fixes, by a model, in 2 of 2 clusters. It needs the loss of etcd and of every mirror.

**Cause.** Each restore adds its offset to the epoch of its copy. A backup from before two restores gets one offset, while the servers
have seen two, so the service halts at their first heartbeat.

**Rejected by reasoning.** Starting from the highest epoch that a server reports would end the halt, but the counters of instance and segment
ids lag in the same way, and no server reports those. The halt prevents their reuse. A new backup after each restore avoids the case.

**Test.** An expected failure in `test_known_issues_repeated_restore.py`.
