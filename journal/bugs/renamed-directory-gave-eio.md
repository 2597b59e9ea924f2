# A directory gave `EIO` after 2,047 remote renames

**Found by** an independent test of the mount at its limits, by a model.

**Cause.** Each location of a directory gets its own node, and a node id has 11 bits for that. A descriptor from each rename kept all of them, so every lookup failed for all users.

**Fix.** The lookup then returns the node that was found least recently, and the kernel moves its entry, as it does on other FUSE file systems. No rename in progress can have found
that node. The move can give `ESTALE` beside a rename, after which the kernel repeats the lookup.

**Cost.** 8 bytes for each directory node.

**Tests.** `test_directory_stays_accessible_with_a_descriptor_from_each_of_many_renames`, which failed before, and `OldestNodeMovesOnceEveryAliasIsInUse`.
