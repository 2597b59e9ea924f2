# Three full nodes stay full after two are added (open)

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The nodes hold 41, 41, 41, 0 and 0 MiB, and writes return `ENOSPC`. A third added node ends that.

**Cause.** Three nodes have one data group, and rebalancing moves whole groups. Wherever that group is, it fills
three nodes, and the other two cannot form a group.

**No fix was attempted.** It needs several groups per member set, which `PoolPlanner` retires as
duplicates, and a way to split an existing group.

**Test.** `test_two_added_nodes_give_space_to_three_full_ones` is an expected failure.
