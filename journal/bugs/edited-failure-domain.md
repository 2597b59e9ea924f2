# An edited `failure_domain` left replicas in one domain

**Found by** a review of the map service, and reproduced by an independent test of the operator's tools, both by a model.

**Symptom.** After two nodes restarted with the same `failure_domain`, their groups stayed as they were and `status` was `ok`.

**Cause.** Failure domains were compared only when a group got a member.

**Fix.** Repair replaces a member that shares its domain with another, while all three replicas are available. Until then
`status` reports `groups_degraded` with the domain. This also repairs the groups of existing clusters. The groups stay
writable: they still survive two nodes' failures, and a typing error should not stop the cluster.

**Test.** `test_replica_placement.py::test_replicas_leave_a_failure_domain_that_an_edit_merged` fails on 7726553.
**Cost:** the copies that the edit makes necessary.
