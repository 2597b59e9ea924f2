# A subdirectory mount showed files that were never in it

**Found by** an independent test of the permissions, by a model.

**Symptom.** After a directory was moved into a mounted subdirectory, its `.snapshots` there showed the content from before the move, also of removed files.

**Cause.** The lookup checked the modes of the directory's former ancestors, but not that the mount's root was one of them.

**Rule.** A mount shows a snapshot's directory only if it was below the mount's root in that snapshot.

**Fix.** `SnapshotList` applies that to lookups and listings alike. They are the only ways into a snapshot, and `..` does not leave one.

**Cost.** A listing of `.snapshots` on a subdirectory mount reads the directory's ancestors in each snapshot, which are then cached.

**Test.** `test_subdirectory_mount_hides_content_from_before_a_move_into_it`.
