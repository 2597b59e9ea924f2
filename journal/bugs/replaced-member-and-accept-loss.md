# `accept-loss` deleted the only intact copy

**Found by** a review of the map service, and reproduced by an independent test of the operator's tools, both by a model.

**Symptom.** A member was replaced while it was down, and the three current members then lost their disks. `status` advised
`node accept-loss`, although the replaced node had all records. After that command the group was trusted again, and the
replaced node deleted its copy when it returned.

**Cause.** `status` and `accept-loss` looked only at current members. A former member that was up was not reinstated
either if its successor was reindexed or lost, or if a new member had its failure domain.

**Fix.** One list, `ListAwaitedNodes`, has the members and former members that are down but not lost. `status` names them,
and `accept-loss` refuses until each is started or declared lost. A former member that is up returns to any group that
cannot recover otherwise. A lost member is no longer marked as intact.

**Test.** `test_replica_placement.py::test_accept_loss_waits_for_a_replaced_member_with_the_only_copy` fails on 7726553.
**Cost:** one more `node lost` if the replaced node is gone too.
