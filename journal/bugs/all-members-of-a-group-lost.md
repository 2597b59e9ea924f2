# A group whose members were all lost could not recover

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After `node lost` for three of six nodes, `groups_unavailable` stayed, with the advice to wait.
`accept-loss` and `node remove` refused every node.

**Cause.** `CheckGroups` and `AcceptLoss` both required a member that is up.

**Fix.** `status` names a lost member, and `accept-loss` accepts it. The group restarts empty on a node that is up, and
repair adds the other two members. `node lost` alone still discards no group.

**Test.** `test_lost_groups.py` fails without the fix. **Cost.** None.
