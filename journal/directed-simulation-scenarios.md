# Races that the cluster simulation reached by chance

**Found by** CI runs after unrelated changes: `ClusterSimulationTest` failed because none of its 100 seeds reached
`request.duplicate_waiting`.

**Cause.** Every change of timing changes what each seed does. Five required trace points were rare:

| Trace point | Count in 100 seeds | Directed fault |
| --- | --- | --- |
| `request.duplicate_waiting` | 6 | Reset the clients' connections while all storage disks hang |
| `shard.damaged_replica_replaced` | 11 | Corrupt the database's manifest |
| `transaction.locks_restored`, `transaction.decision_restored` | 24, 28 | Crash every metadata server at `transaction.decided` |
| `map.ambiguous_commit_resolved` | 34 | Change a pool's quota while etcd loses replies |

**Fix.** After the seeds, each runs a scenario with the same workloads and invariants, which repeats its fault until the point is
reached. The test requires that of each scenario. With 15 seeds in place of the fixed one, all 75 scenarios reached their point.
The random seeds are unchanged. The next rarest point, `compaction.file_completed`, occurred in 4 of 39 seeds.

**Cost.** About 1 s of test time.

**Snapshots.** `SnapshotSimulationTest` requires four expired rounds. Its 30 seeds had five, and three after a change of the client's relays. Four directed scenarios now pause the authority during a freeze, and each
must reach `snapshot.round_expired`. A crash after the freeze reached it in none of them.
