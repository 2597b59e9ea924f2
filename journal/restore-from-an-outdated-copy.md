# `map restore` took an outdated copy without `--force`

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One of three nodes stopped, a fourth was added, and etcd was lost later. With only the first node running, the restore
succeeded. Every file since its stop was gone, and neither `status` nor `fsck` said so. The return of a lost node had the same effect.

**Cause.** The restore counted silent nodes by the map that it had found. An outdated map lacks later nodes, and has returned ones as lost.

**Fix.** Every node in `epochfs.toml` counts too, unless it answers with the disk that the map has.

**Limit.** A node that both the copy and the file lack cannot be counted.

**Test.** Both cases of `test_restore_counts_nodes_that_an_outdated_copy_omits` fail without the fix.

**Cost.** A retired node counts as silent until it is deleted from the file.
