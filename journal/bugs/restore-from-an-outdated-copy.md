# `map restore` took an outdated copy without `--force`

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One of three nodes stopped, a fourth was added, and etcd was lost later. With only the first node running, the restore
succeeded. Every file since its stop was gone, and neither `status` nor `fsck` said so. The return of a lost node had the same effect.

**Cause.** The restore counted silent nodes by the map that it had found. An outdated map lacks later nodes, and has returned ones as lost.

**Fix.** Every node in `epochfs.toml` counts too, unless it answers with the disk that the map has.

**Test.** Both cases of `test_restore_counts_nodes_that_an_outdated_copy_omits` fail without the fix.

**Cost.** A retired node counts as silent until it is deleted from the file.

## Nodes that both the copy and `epochfs.toml` lack

That fix left this case, which a model listed as a known limit. When such a node returned, it joined as a new one, so its records were orphans.

**Fix.** Each metadata server stores the list of storage nodes in `map-summary`. The restore queries and counts the nodes of every
later list, and of etcd's own map. Comparing only epochs was rejected: a server often has an epoch that no mirror has, such as the one
that marks the last storage nodes as down, so an ordinary restore would need `--force`.

If no running server knows the nodes, the restore gets the same answers as in a cluster that never had them, so it cannot refuse.
The map therefore lists each restore with the epoch of its copy. A node with records exits if its disk's epoch is one that an unforced
restore has skipped, and the map lacks the node or has it as lost. A second restore then recovers the files.

**Tests.** `test_restore_counts_nodes_that_only_a_metadata_server_knows` and `test_node_that_a_restore_omitted_keeps_its_data`.

**Cost.** A metadata server replaces a file of up to 500 bytes a node after each start of a storage node, at most five times a second.
