# After a rollback of etcd, storage nodes deleted every replica

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Groups had moved to new nodes since the state that etcd returned to. Those nodes started before the map's five mirrors,
and deleted everything that they had, journals included. `map restore` then succeeded, and every file was lost.

**Cause.** A node deleted a group as soon as the map named three other, trusted members. An outdated map trusts members that are
down and empty. Only the mirrors could recognize such a map, and a leader served without them. The other nodes compared an epoch,
which they store every 30 s and which an outdated leader can pass.

**Rule.** Nothing irreversible happens without positive evidence, and a map alone is none.

**Fix.** Three checks, each for cases that the others miss.

| Check | Code | What only it covers |
| --- | --- | --- |
| A node deletes a segment of a group that it has left only if every present member lists it, or its authority declares it unreferenced | `ReplicaDeleter` | A leader of 0.3.0, a forced restore from an old backup, and a reused group id |
| Every node stores the leader's lineage, also before each such deletion. It joins no leader that lacks it, and halts that leader | `LineageGuard` | A rollback to a time with other mirrors. A node that has deleted its replica cannot return as an empty member |
| etcd records the mirrors. A new leader reads, swaps or extends no manifest, and confirms no deletion, until those of all but two [failure domains](loss-of-one-host-stops-the-shards.md) have accepted its lineage | `MirrorWriter` | The loss of the last seconds, which only the mirrors have, and disks that 0.3.0 wrote |

Orphans, stripes, journals and the feed archive are deleted on the word of a shard or of the leader. The third check keeps a shard
from recovering under an outdated manifest, so none of those has an authority under such a map.

| Rejected option | Why |
| --- | --- |
| Compare lengths with the members | A former member may have a longer, unacknowledged tail, and would keep it for the life of the file |
| Keep the whole group if one segment is unconfirmed | One unacknowledged first record of an open file would delay the end of a drain. Coded groups do keep all, because their holder becomes a former member |
| Wait for the mirrors that are up in the loaded map | The outdated leader marks them as down, so its successor would wait for none |
| Wait for all but two storage nodes, as a restore does | A large cluster usually has three dead nodes |
| Store the terms in the map | A leader of 0.3.0 would drop them, which looks like a rollback |

**Limits.** Nodes that the recorded mirrors do not include, and that have been down since the lost state, cannot tell. If the recorded mirrors of all but two failure domains are
such nodes or have empty disks, the leader serves until any other node starts. After a forced restore from an old backup, a node keeps the replicas that the restored
members lack, and [the group takes them back](files-missing-after-a-forced-restore.md). A full disk stores no lineage.

**Cost.** Nothing on a client's path. Each node makes one call, and replaces one small file if the lineage has changed, every 10 s, or
every second while groups change. A deletion of a group takes one such call and three comparisons of digests, and waits for a member that is down. If the leader
and mirrors in three failure domains fail together, shards get no takeover and no new journal segment until one of those returns or is declared lost.

**Tests.** `RollbackSimulationTest`, `ReplicaDeletionTest`, and `NewLeaderServesNoManifestUntilTheRecordedMirrorsVerifyIt`.
