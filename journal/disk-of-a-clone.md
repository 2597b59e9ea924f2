# Reads returned the content of a clone's disk

**Found by** a model that added the comparison of replicas' content.

**Symptom.** A stopped cluster was copied, and both copies wrote files. With a disk of the other copy, a node returned that copy's bytes.

**Cause.** Both have the same cluster id, history id, disk id and boot count, and issue the same segment ids.

**Fix.** Each start of a node has a random id, which the map and then the disk record. An old disk has a listed start, and
a clone's disk an unlisted one, so its node exits. A node without a map serves a read only if the reader's map has the disk's
start as the node's latest.

Rejected: refusing every disk that fails the disk check would discard the old disks that `accept-loss` needs. Random segment ids
would cover every case, but need new formats for inodes, journals and the index.

**Limits.** The map keeps eight starts for each node, and a restore clears them, because the cluster's own
disks would look like a clone's. A clone of running machines has no start of its own. In those cases only the
[comparison](replica-comparison-ignores-content.md) finds the disk. A clone's disk can still halt the map service like
a rollback of etcd, by a higher epoch and boot count, or by its copy of the map while the node counts as up.

**False refusals.** A review by another model found two, and each has a test in `test_cluster_identity.py`:

- At first only a forced restore cleared the starts. But a start does not wait for the copies of the map, so any restore can lack one.
- An adopted disk of another history, without records, kept that history's start.

An own disk still needs `adopt-disk` if the map has lost its last start, by a restore or `node remove`, and the node
has since started with another disk.

**Test.** `test_disk_of_a_clone_serves_no_read`. `test_disk_of_an_old_clone_is_refused` is an expected failure.

**Cost.** Up to 104 bytes for each node in the map, and 9 for each read request. An old copy of a disk serves no read until its node has the map.
