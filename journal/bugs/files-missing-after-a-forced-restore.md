# Files were missing after a forced restore, although nodes had their data

**Found by** a review of [the deletion of replicas](rollback-of-etcd-deletes-replicas.md), by a model. Nodes were drained after `map backup`, and every copy of the map was lost.
After `map restore --force`, files gave `ENOENT`, and `status` was `ok`.

**Cause.** The restored map named the drained nodes as members. They passed their disk checks, caught up from each other, and became trusted without any data. The shard then
recovered an empty journal. The nodes with the replicas kept and logged them, but no member copied from a node outside its group. A group that was created after the backup stayed unknown.

**Rule.** After a forced restore, the map's membership is no evidence of where a group's records are. No member testifies that a record is absent until its possible holders have reported.

**Fix.**

1. The restore records the nodes of the map and of `epochfs.toml` (`awaited_node_names`). While that list exists, no member of a replica group becomes trusted, so no journal or stream is recovered.
2. Each node reports the replicas that the map places elsewhere or lacks, as it already did for fragments.
3. Once each of those nodes has reported or is declared lost, the leader gives each holder, largest first, the index with the least data,
   and the replaced member becomes a former member. It recreates missing groups as retired ones. The ordinary catch-up then copies from all of them.
4. A holder that starts later is adopted the same way if a member lacks one of its referenced segments.

| Rejected option | Why |
| --- | --- |
| Ask the nodes during the restore | It is forced because they do not answer, and one that the map lacks has no id |
| Only adopt holders when they report | The shard has recovered its journal by then, and declares their data unreferenced |
| Wait for a fixed time | A slow start would lose files silently again |
| Wait for all but two nodes | Built first. An independent test, by a model, lost every file again: one holder had an empty disk, and two started late. Nothing shows that a node which the map lacks has lost its disk |
| Only make holders former members | All data would move back to nodes that may be full or gone |

**Limits.** If the restore knows none of a journal's three holders, or the operator declares them lost, the shard starts without that journal. A group without any record has no holder, so it needs
`node accept-loss` if its restored members are lost. A leader or node of 0.3.0 neither waits nor reports.

**Cost.** After a forced restore, shards wait while one of those nodes is down, also a retired one that `epochfs.toml` still lists. `status` names them, and `node lost` also takes a name that only `epochfs.toml` has. A late holder makes
its group wait for one catch-up. The three new fields are additive.

**Tests.** `StrayReplicaTest`, `LateStrayReplicaTest` and `test_forced_restore_recovers_the_replicas_of_a_moved_group`.
