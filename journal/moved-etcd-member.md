# An etcd member could not move to another address

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The moved member exited at each start with `member count is unequal`, and left a sixth member behind. One more
failure then stopped the map service.

**Cause.** A joining member removed its previous id only by its peer URL, and gave etcd only the members that the configuration lists.

**Fix.** It removes each member with its URL or its name, which also repairs a membership of six. It gives etcd the whole
membership, so that two members can move at once.

**Test.** `test_etcd_replacement.py::test_members_move_to_other_addresses` fails on 7726553. **Cost:** none.
