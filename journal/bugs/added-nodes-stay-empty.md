# Three full nodes stayed full after two were added

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The nodes held 41, 41, 41, 0 and 0 MiB, and writes returned `ENOSPC`. A third added node ended that.

**Cause.** Three nodes had one data group, and rebalancing moves whole groups. Wherever that group is, it fills
three nodes, and the other two cannot form a group.

**Fix.** The data pool has at least four active groups, with the same members if necessary. Added nodes retire the duplicates. That showed that
a retired group left the map after an accepted loss, although files referred to it; it now stays.

**Limit.** A group cannot be split, so three nodes that an earlier release has filled still need three more, or deletions.

**Test.** `test_two_added_nodes_give_space_to_three_full_ones`. **Cost.** Three more groups in the smallest cluster.
