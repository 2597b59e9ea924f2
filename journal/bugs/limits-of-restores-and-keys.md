# Which known issues of disks, restores, keys and consumers are bugs

**Problem.** The README listed thirteen such cases as known issues. Some are bugs. Others cannot be fixed, or need more faults than the
guarantees cover, and a user needs those beside the procedure that causes them. Each was checked against its test and its code.

| Case | Outcome | Test | Page in `docs/` |
| --- | --- | --- | --- |
| A Python destructor's write at exit; a thread that holds `gc.get_objects()` | [Fixed](python-exit-order.md), except beside a daemon thread that has used the client, where the call raises | `test_destructor_of_a_global_object_can_write`, `test_exit_flushes_while_a_thread_holds_every_object` | `libraries.md` |
| A quota's file count after a rollback | [Fixed](quota-count-after-a-rollback.md) at feature level 2 | `test_repair_alone_corrects_the_file_count` | `namespace.md` |
| A revoked shared key after a forced restore | [Fixed](revocation-after-a-forced-restore.md) at feature level 2 | `test_shared_key_waits_for_a_storage_node_that_has_its_revocation` | `security.md` |
| A second process with a consumer's name and key | Indistinguishable: it sends the requests of a restarted first process, which must succeed | `test_commands_with_one_name_and_key_share_a_cursor` | `feed.md` |
| A cut-off server accepts a revoked key | Indistinguishable: it receives the same with and without the revocation, and must serve reads in an outage. A refused connection likewise looks like a stopped server | `test_isolated_server_refuses_a_revoked_key`\*, `test_revocation_waits_for_servers_that_are_down_but_running` | `security.md` |
| A last commit is lost with its mark | Three faulty disks: with either other replica, the catch-up restores it. The disk is as after a power loss before the commit | `test_loss_of_the_last_commit_and_its_mark_is_reported`\* | `fault-model.md` |
| `fsck` cannot name lost metadata changes | Three lost disks, which `node accept-loss` requires. No copy of the changes remains | `test_fsck_lists_a_metadata_change_lost_with_its_journal`\* | `fault-model.md` |
| Three very recent snapshots | Three old disks: one current member has the longer segments. Detecting it needs a commit of the map for each write | `test_recent_snapshots_fail_the_disk_check`\* | `fault-model.md` |
| The records after one that no disk has | Three damaged disks. The limits on detached records matter only if no member is trusted, or the trusted one is damaged too | `test_file_keeps_the_records_after_one_that_no_disk_has`\* | `fault-model.md` |
| An old client after all disks are restored | Every disk is rolled back, so no server has any state that tells this client from one of the copy's own | None: reasoned from the code. `test_old_descriptors_change_no_file_of_the_successor` has the detected cases | `fault-model.md` |
| A disk from a clone of running machines | Two copies of the cluster. Both continue one start and one takeover, so no stored id differs | `test_disk_of_a_clone_of_running_machines_is_refused`\*, `test_disk_of_a_clone_causes_no_halt_before_the_first_start`\* | `fault-model.md` |
| Two restores from one copy repeat ids | Every record of the first restore is lost, so the clock is the only input that differs | None for the limit. `test_two_forced_restores_from_one_backup_issue_different_ids` has the usual case | `fault-model.md` |
| A hard link across a quota's boundary | Only releases before 0.2.0 could create it. The upgrade reports it | `test_hard_links_across_quotas_of_an_earlier_release_are_reported` | `sharing.md` |

\* An expected failure, which shows the limit.

**Not chosen.** The records after a gap are intact on the disks, so a segment format with gaps could keep them. That changes the
comparison of replicas by length, on which every recovery relies, for a case in which the file is already damaged and says so.
