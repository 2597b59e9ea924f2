# Procedures and messages that misled

**Found by** models that followed the manual.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The documented restore of a sparse file needed space | `cp` 9.1 does not call `copy_file_range` for a file with a hole | The manual restores with `copy-tree` | `test_restore_of_the_manual_clones_a_sparse_file` |
| The scale scenarios that fill the pool always failed | Their checker was not told to accept `ENOSPC` | It is, for those two | `test_checker_accepts_refused_writes_at_the_full_mark` |
| Snapshots retained "0 B" after a failover | The first audit comes after 10 s | The request starts it, and there is no total until every shard has answered | `test_status_shows_no_wrong_total_after_a_failover` |
| A migration failed with a bare `EXDEV` | A hard link between two quotas | The error names that, and a remedy | `test_hard_link_between_quotas_gets_a_remedy_that_works` |
| `remount` was an unknown option | It went to libfuse | The error names `mount -i` | `test_remount_names_a_command_that_works` |
| A node was `full` at two thirds of its quota, and coded groups waited for a node that nobody was told to add | The messages omitted the reserves and that remedy | They name both | None |
