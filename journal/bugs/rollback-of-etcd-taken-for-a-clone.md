# After a rollback of etcd, every storage node exited as a clone

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** etcd returned to a state from before the nodes' last start, and the leader passed their epochs before they started. Each
node exited and advised another disk, which would have erased the only data. Nothing halted, and `map restore` found no mirror.

**Cause.** A start that the map lacks counted as a rollback only while the map's epoch was below the disk's. Epochs repeat after a rollback.

**Rule and fix.** Only positive evidence makes a disk a clone's: the map has a start that the disk lacks. Otherwise the node keeps serving
its mirror, and reports the lost start, which halts the leader.

**Cost.** A clone's disk in a node that has not started since the cloning now always halts the map service. It did so before only with a higher epoch or
a copy of the map. The two cases leave the same bytes, so no check can separate them. A leader of 0.3.0 ignores the report, and the node then only waits.

**Tests.** `NodeWhoseLastStartIsLostHaltsTheLeaderAndKeepsRunning` and `RollbackSimulationTest`. `DiskAssessmentTest` expected a clone for this very state, and now
expects one only with a conflicting start.
