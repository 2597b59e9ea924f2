# One disk of an earlier installation halted a working cluster

**Found by** an independent test of the operator's tools, by a model. A storage host was off while a trial cluster was erased and created again.

**Cause.** A node whose disk has another history, a higher epoch and no entry in the map reports that etcd has lost its state.
The map service halted on one such report.

**Fix.** A map with replica groups needs the reports of three nodes. With fewer, they wait, as every node of another history does.

**Test.** `test_only_three_late_nodes_halt_the_map_service`.

**Cost.** If etcd and all but two storage nodes start without their data, the new, empty cluster serves. It already did if all of them did.
Three late nodes still halt a reinstalled cluster, because nothing distinguishes them from the survivors of a loss.
