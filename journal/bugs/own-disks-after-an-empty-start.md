# After an empty start, a cluster refused its own disks

Found by an independent test of the changes in cluster-id.md, by a model.

etcd lost its data, and the servers started once before their disks were mounted, so a new history formed. With the
real disks, every storage node exited, and `map restore` reached no mirror. The error advised emptying the disk or
creating `adopt-disk`, which deleted the mirror and relabelled the disk. Either lost the file system.

The node assumed that a map with groups is the right one, which a single node cannot know.

- A node with records of another history now waits and serves its mirror, and its message advises nothing destructive.
  It answers probes with another name: at first it did not, and the new map kept counting it as up.
- `map restore` replaces a map that has not halted if most mirrors have another history, and fewer than three nodes
  are up in that map.
- `adopt-disk` applies only if both the disk and the map come from a release without ids.
- A node that changes its history renames its mirror instead of deleting it.

Halting the service on one node's report was rejected: a single disk of an earlier cluster would stop a working one. So
`status` shows the waiting nodes as down, and only their logs name the cause.

`test_fsck_finds_replicas_with_different_content` relied on `adopt-disk`. Relabelling its disk in the test hung once in
about ten runs, with a metadata group that never caught up, probably because journal segments of both clusters had the
same ids. It now uses a clone of the cluster, and a restore that skips those ids.

Test: `test_restore_recovers_from_a_start_without_etcd_data_and_disks`. No cost in normal operation.
