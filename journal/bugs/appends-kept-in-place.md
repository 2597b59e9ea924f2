# A dead writer's files were unreadable on full nodes

**Problem.** If a replica of a dead writer's last write is down, the recovery copies that write. Twenty files of 2 MiB exceeded the repair reserve
of 64 MiB nodes, and stayed unreadable until space was freed.

Recovering one file at a time does not help: three copies on the three remaining nodes need more space than two free.
[Keeping any write in place is unsafe](space-open-limits.md), because an unacknowledged one with two replicas can replace acknowledged bytes.

**Fix.** After a copy has failed for lack of space, a part stays in place under these conditions:

| Condition | Reason |
| --- | --- |
| It lies beyond the file's earlier size | If it was not acknowledged, its loss destroys no acknowledged byte |
| No other segment has a copy | So if it was acknowledged, this is the copy with three replicas |
| Two replicas have it | It survives one more failure |
| The third member is down and full | The leader makes such a node catch up on its return, also without a restart |

The comparison of replicas would not do for the last one: it skips the segments of a group's current version, and the node would be trusted meanwhile.
Only full nodes lose their trust that way, and only in groups with another available member, so the return makes no group unavailable.

**Tests.** `FullNodesRecoveryTest` and `test_many_files_of_a_dead_writer_are_readable_with_full_nodes_and_one_down`.

**Cost.** If both other replicas are lost before the third returns, an append that was never acknowledged leaves a range that gives `EIO`.

An independent test, by a model, found two more cases:

- If the third node returns while both others are down, it stays trusted and copies the append only at its next comparison, 30 to 60 s later.
  `status` reports no degraded group meanwhile, and the loss of the two others has the same cost.
- After such a loss, a read of the acknowledged bytes before that range can wait until the new members have caught up, which on full nodes needs
  freed space. Its readahead includes the range, and the read shares that storage request. This was seen only in the simulator.

**Open.** Overwrites, and writes into a size that a truncation has set, still need the copy.
