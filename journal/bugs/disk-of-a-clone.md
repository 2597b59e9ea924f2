# Reads returned the content of a clone's disk

**Found by** a model that added the comparison of replicas' content.

**Symptom.** A stopped cluster was copied, and both copies wrote files. With a disk of the other copy, a node returned that copy's bytes.

**Cause.** Both have the same cluster id, history id, disk id and boot count, and issue the same segment ids.

**Fix.** Each start of a node has a random id, which the map and then the disk record. An old disk has a listed start, and
a clone's disk an unlisted one, so its node exits. A node without a map serves a read only if the reader's map has the disk's
start as the node's latest.

Rejected: refusing every disk that fails the disk check would discard the old disks that `accept-loss` needs. Random segment ids
would cover every case, but need new formats for inodes, journals and the index.

**Later fixes.** The first version had three gaps. An independent test of it, by a model, showed the last one.

| Gap | Fix | Test |
| --- | --- | --- |
| A start before the eight that the map kept was accepted | The map keeps 32, and an older one is refused | `test_disk_of_an_old_clone_is_refused` |
| A restore cleared the starts | It keeps them, and marks only the boot counts up to the node's next start as unknown | `test_disk_of_a_clone_is_refused_after_a_restore` |
| The disk's epoch or its copy of the map halted the map service | The disk lists its node's starts too. A map whose last start it lacks has not merely lost commits | `test_disk_of_a_clone_with_more_starts_causes_no_halt` |
| After a restore, a clone's later start looked like a lost one | The disk must list the last start that the map has kept before it | `test_disk_of_a_clone_is_refused_at_the_first_start_after_a_restore` |
| The epoch on a metadata server's disk halted the map service | Its `map-summary` lists the nodes' starts. If one conflicts with the map's, the epoch is ignored | `test_metadata_disk_of_a_clone_causes_no_halt` |

**Limits.** A clone of running machines has no start of its own. Then only the
[comparison](replica-comparison-ignores-content.md) finds the disk. If the node has not started since the clone was made, the clone's disk
is exactly what a rollback of etcd leaves, so it halts the map service.

**False refusals.** A review by another model found two, and each has a test in `test_cluster_identity.py`:

- At first only a forced restore cleared the starts. But a start does not wait for the copies of the map, so any restore can lack one.
- An adopted disk of another history, without records, kept that history's start.

An own disk still needs `adopt-disk` if the map has lost its last start, by a restore or `node remove`, and the node
has since started with another disk.

**Test.** `test_disk_of_a_clone_serves_no_read`.

**Cost.** Up to 416 bytes for each node in the map, and 9 for each read request. An own disk that has missed 32 starts must be erased or adopted. An old copy of a disk serves no read until its node has the map.
