# Two failures during a move made groups unavailable

**Found by** an independent test, by a model.

**Symptom.** Two nodes failed while the third member of their groups was drained. Those groups stayed unavailable until `node lost`,
although the drained node had every record and never stopped. Without the drain, the same two failures are harmless.

**Cause.** The map returned the former member to its group as a restarted one. Without a trusted source, such a member must copy from
all others, because its disk may be a snapshot. The map could not tell a former member that had restarted from one that had not.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Trust every former member that returns | It may have restarted from a snapshot, or have been replaced before it caught up |
| Let the node remember that it was trusted, and skip its catch-up | No new format. But the leader could not choose between a trusted former member and a successor that is down, and a node that skips epochs cannot see an accepted loss between them |
| Keep the member until its successor has the copy, as a fourth member | Changes every writer, and the meaning of a member's index |
| **One flag for each former member** | Set if it was trusted at its replacement, and cleared at its next start |

The flag is sound because a group gets no segment while it has a former member: shards grant only groups whose members are all trusted, and that
state removes the former members. Every earlier write needed this node's acknowledgement, or reached it in its catch-up.

One rule uses it: a group without a member that is trusted and up takes back a trusted former member, whatever its failure domain.
That covers drains, rebalancing and repairs alike. The flag needs feature level 2, because an older leader would not clear it.

**Tests.** `MemberReplacementTest`, `MembershipSimulationTest` and `test_promises_during_moves.py`.

**Cost.** 8 bytes of memory per group; the encoding lists only the flags that are set.

**Limit.** A former member that restarts does not regain its trust. If both other members then fail before the move ends, the group waits for one of them.
