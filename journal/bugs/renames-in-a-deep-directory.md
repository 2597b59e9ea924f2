# Renames in a deep directory evicted the mount

**Found by** an independent test of the mount at its limits, by a model.

**Cause.** Before a directory's rename, the mount walks up the kernel's entries, and for a remote move up the shard's. Both walks searched a list for a cycle at each step.
At a depth of 80,000, that kept the event loop from renewing its leases.

**Fix.** Both use a hash set, and a rename within one directory needs no walk. A rename between two directories still takes time in proportion to their depth, as in the kernel.

**Test.** `ListsTheNodesOfADeepPathAndNoneOfACycle` has a depth of a million, at which the quadratic search takes minutes.
