# A rollback of etcd could go unnoticed, and a restore could miss commits

The first two cases were known limits (see etcd-restore.md). A model found the others by reading the restore.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a rollback, a leader that ran without storage nodes overtook the lost versions | Mirrors compared only counters | Each copy has its lineage: the random ids of the terms, with their last commit numbers. A mirror refuses a lineage that lacks its own |
| A restore could lack a manifest that a shard relied on | The leader waited only 0.5 s for mirrors | A registration is answered, and a deregistered segment deleted, only once three mirrors have the commit |
| A restore ran without `--force` although the newest copies were gone | An empty disk's answer counted | An answer counts only with the name, disk id and boot count that the map has |
| A mirror that missed a forced restore halted the service again | Manifest versions got no margin | They do, and the new lineage supersedes all earlier commits |

Merging by the highest version would mix two branches after a rollback. The restore now chooses one: that on which
shards rely, and otherwise the one that etcd lost. It refuses without `--force` if shards rely on both.

A manifest swap does not wait for three mirrors, because a takeover must work with two storage nodes. Losing a swap
alone is harmless while the segments that the older manifest names still exist.

## Tests and cost

`RestoreTest` in `tests/unit/map/segment_authority_test.cc`, and `test_restore_does_not_count_answers_from_empty_disks`.
Each put to a mirror carries up to 128 terms, about 2 KB. While fewer than three mirrors can write, shards get no new
journal or checkpoint segments.
Both unit tests of the first two rows were seen to fail with the lineage check, or each of the three waits, disabled.
