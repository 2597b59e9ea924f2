# After a loss of etcd, `map backup` replaced the last backup with an empty map

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A periodic backup ran while only etcd and the map servers were up. It exited with 0, and `map restore` later refused its file.

**Cause.** The leader cannot tell an emptied etcd from a new cluster until a storage node reports, and the command replaced any file.

**Rule.** A backup replaces another only on evidence that it supersedes it.

**Fix.** The leader refuses a map without groups, and waits for its mirrors' verification. That also protects a rotation of dated files.
The command refuses to replace a backup whose lineage the new one lacks, which covers a rollback, a new history with groups, and an older leader.

**Cost.** The backup file of a cluster that was created again, or of the first of two restores from one copy, must be moved by hand.

**Test.** `test_backup_after_a_loss_of_etcd_keeps_the_last_one`.
