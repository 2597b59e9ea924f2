# One restart of an SSD node moved metadata to hard disks

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With SSD nodes in five failure domains, one was down for 3 s. Journals were then written to hard disks for good.

**Cause.** The five domains were counted among the nodes that were up, and nothing retired the groups created meanwhile.

**Fix.** Nodes that are down count too, as long as three SSD domains accept writes. A metadata or feed group with a member of
the other class is retired, which also repairs existing clusters.

**Test.** `test_replica_placement.py::test_restart_of_an_ssd_node_creates_no_metadata_group_on_hard_disks` fails on 7726553.
**Cost:** none.
