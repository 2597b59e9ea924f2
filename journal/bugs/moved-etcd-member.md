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

## etcd's membership differed from the configuration

**Found by** another independent test of the operator's tools, by a model.

**Symptom.** `status` was `ok`, but two failures stopped the map service: after a dead member was replaced under a new name, which
left six voters, and after members moved with their data during a full stop. With all five moved, no leader was elected.

**Cause.** Nothing compared etcd's member list with the configuration. A member with data uses the peer URLs in its log.

**Fix.** A peer URL is stale if the configuration lacks it and it does not answer; the second condition protects a new member from
a host with an outdated file. A joining member removes stale members with unknown names. The map leader updates the URL of one
that runs at its configured address, and reports the rest as `etcd_member_down`.

**Tests.** `test_dead_member_is_replaced_under_another_name`, `test_members_move_with_their_data` and
`test_status_reports_a_dead_member_that_the_configuration_lacks`. **Cost:** two requests to etcd every 2 s.

**Still open:** the update needs a quorum, which a moved majority may never form (`test_all_members_move_with_their_data`, an
expected failure). Two designs were considered, and neither was built. `--force-new-cluster` on the newest log drops entries whose
commit that member has not recorded, and a crash in between leaves two branches with one cluster id. Rewriting the URLs in each
member's WAL and snapshots needs no agreement and looks safer, but depends on etcd's private formats.
