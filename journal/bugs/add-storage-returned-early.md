# `cluster add-storage` returned before the node had joined

**Found by** CI on an overloaded machine: the next `node add` said that the node did not exist.

**Cause.** The command waited only until the node listened, and at most 5 s. A node listens before it joins.

**Fix.** It shares the steps of `add-metadata`: it refuses a stopped cluster, and waits until the node is up in the map. It does not wait
for the pools, because a node may be added to a cluster with unavailable groups. `cluster up`, `add-metadata`, `shard add` and
`node drain` already wait. `cluster start` and `cluster up --host` cannot, because their nodes may need others that start later.

**Test.** `test_add_storage_waits_until_a_slow_node_has_joined` fails without the fix. **Cost:** the command needs a map leader.
