# An etcd member could not move to another address

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The moved member exited at each start with `member count is unequal`, and left a sixth member behind. One more
failure then stopped the map service.

**Cause.** A joining member removed its previous id only by its peer URL, and gave etcd only the members that the configuration lists.

**Fix.** It removes each member with its URL or its name, which also repairs a membership of six. It gives etcd the whole
membership, so that two members can move at once.

**Test.** `test_etcd_replacement.py::test_members_move_to_other_addresses` fails on 7726553. **Cost:** none.

## A join during a cold start

In 5 of 28 cold starts with an erased member, the same check saw that member exit with `member count is unequal` or `permanently
removed`. etcd takes its id and the membership from any one peer, which may still be replaying its log. A joining member now waits
up to 10 s until every peer that has recently answered lists its new id. `test_members_move_to_other_addresses` joins two members
during a cold start, but hits this race only by chance.
