# What became of the 46 known issues of 0.2.0

The README of 0b0c266 lists 15 losses (L), 29 wrong answers (W) and 2 security issues (S), numbered here in its order. Each had to be fixed, or shown to be a limit of one of these kinds:

| Kind | Meaning |
| --- | --- |
| Local | ext4 does the same |
| POSIX | POSIX permits it |
| No effect | The call fails without an effect |
| Fault model | It needs three disk faults, or a clone or a restore of disks |
| Protocol | The servers receive the same as in a case that must succeed |
| No request | The kernel answers without the mount |

The proofs are in the reviews of [mappings](limits-of-mappings.md), [calls and names](accounted-mount-calls.md), and [restores and keys](bugs/limits-of-restores-and-keys.md).

| Entry | Case | Outcome | Tests |
| --- | --- | --- | --- |
| L1 | A hole punch or an extension zeroes a store | Fixed | `test_delayed_reply_discards_no_store` |
| L2 | A store after a remote truncation and extension is lost | Fixed | `test_remote_truncation_discards_no_later_store`, `test_remote_truncation_zeroes_no_later_write` |
| L3 | No `SIGBUS` for a failed writeback after `munmap` | Fixed for an exhausted reserve. After an eviction: POSIX | `test_stores_beyond_the_reserve_give_eio_to_later_reads`, `test_process_that_unmaps_before_the_scan_gets_sigbus`\* |
| L4 | A thread outside the PID namespace discards a store | Fixed | `test_caller_outside_the_pid_namespace_opens_and_changes_nothing` |
| L5 | A direct read into a mapping is lost | Fixed, except for io_uring and local AIO beside a drop: no request | `test_writable_mount_without_privileges_is_refused` |
| L6 | A writeback fails while its process exits | As L3 | `test_exiting_process_notices_its_failed_writeback`\* |
| L7 | A store before an unlock is lost at an eviction | Fixed at level 2 | `test_sqlite_wal_commit_survives_a_crash_before_its_unlock`, `test_store_before_an_unlock_on_a_full_pool_survives_an_eviction` |
| L8 | An evicted lock holder goes on | Fixed. Through another client: protocol | `test_holder_of_a_lost_lock_is_fenced_on_another_mount_point`\*, `test_flock_command_fails_after_another_client_took_its_lock`, `test_lock_holder_loses_no_update_through_a_new_mount` |
| L9 | A second process acknowledges a consumer's records | Protocol | `test_commands_with_one_name_and_key_share_a_cursor` |
| L10 | A last commit is lost with its mark | Fault model | `test_loss_of_the_last_commit_and_its_mark_is_reported`\* |
| L11 | `fsck` cannot name lost metadata changes | Fault model | `test_fsck_lists_a_metadata_change_lost_with_its_journal`\* |
| L12 | Three recent snapshots pass the disk check | Fault model | `test_recent_snapshots_fail_the_disk_check`\* |
| L13 | An old client after a restore of all disks | Fault model | `test_old_descriptors_change_no_file_of_the_successor` |
| L14 | The records after a gap | Fault model | `test_file_keeps_the_records_after_one_that_no_disk_has`\* |
| L15 | Python writes at exit | Fixed. Beside a daemon thread, the call raises | `test_destructor_of_a_global_object_can_write`, `test_exit_flushes_while_a_thread_holds_every_object` |
| W1 | Large writes are not atomic | Fixed, except for an invalid or changing buffer | `test_uncopied_write_from_a_mapping_of_the_same_file_is_atomic`, `test_direct_write_to_a_full_pool_has_no_effect`, `test_aio_write_of_many_buffers_beyond_a_quota_has_no_effect` |
| W2 | Large reads mix versions | Local | `test_aio_read_beside_overwrites_returns_successive_versions` |
| W3 | A copy lacks a change that has not returned | POSIX | `test_copy_is_not_older_than_another_clients_read`\* |
| W4 | Copies and mappings show zeros | Fixed for appends. Beside a truncation: local | `test_spliced_append_is_not_zeroed_in_its_pipe`, `ThreadOutsideThePidNamespaceZeroesNoAppend`, `test_mapping_has_each_append_that_fstat_includes`, `test_copy_during_a_truncation_returns_no_zeros`\* |
| W5 | An old cached size after overlapping changes | Fixed for mappings. The rest: no request | `test_copy_returns_with_the_size_of_an_overlapping_truncation`\* |
| W6 | The position after overlapping appends | No request | `test_position_follows_an_append_beside_remote_appends`\* |
| W7 | `RWF_NOAPPEND` appends | Fixed | `test_rwf_noappend_does_not_append_after_the_reuse_of_its_entry` |
| W8 | An io_uring read keeps the position | Fixed | `UnreadableCallPassesOnlyIfItsProcessHasNoQueue` |
| W9 | A writeback replaces an explicit mtime | Fixed | `test_writeback_on_a_congested_mount_keeps_a_later_mtime` |
| W10 | A stopped mount serves its pages | Fixed, unless its watchdog is killed too | `test_stopped_mount_serves_no_page_after_its_eviction` |
| W11 | `ESTALE` from `open` beside an eviction | As L4 |  |
| W12 | `FIONREAD` and `SIGXFSZ` after an eviction | No request | `test_size_checks_of_an_evicted_reader_send_no_request` |
| W13 | A lookup detaches a renamed entry | No request, for a starved thread | `StarvedThreadDelaysARenameForOneSecond` |
| W14 | A new file shows as deleted | No request, for a symbolic link or an overload | `CreateBarrierTest` |
| W15 | `getcwd` and `..` after a remote move | Fixed for `..`. `getcwd`: no request | `test_call_on_a_parent_outside_the_mount_does_not_reach_the_former_one`, `test_getcwd_sends_no_request_after_a_remote_move` |
| W16 | A lock on a directory is local | No request | `test_lock_on_a_directory_sends_no_request_and_excludes_its_own_mount` |
| W17 | `ENOENT` from `link` without root | Fixed | `test_writable_mount_without_privileges_is_refused` |
| W18 | A rename between hard links detaches one | Fixed beside a new link. The rest: no request | `test_rename_between_links_detaches_neither_beside_a_new_link` |
| W19 | `ESTALE` from `O_CREAT`; `EEXIST` from `RENAME_NOREPLACE` | No effect; as L4 | `CallThatCannotRestartAgainLeavesNoLink` |
| W20 | `EPERM` from `fchmod` before the rejoin | No effect | `test_fchmod_before_the_rejoin_checks_the_old_owner_without_a_request` |
| W21 | An old size through `O_PATH` | Fixed | `test_path_descriptor_of_a_deleted_file_gives_estale_and_no_old_size` |
| W22 | `ESTALE` for a removed directory | No effect | `test_change_that_finds_a_removed_directory_twice_has_no_effect` |
| W23 | The pid of an OFD lock; a mapping breaks a write lease | No request; fixed | `test_getlk_gives_no_process_id_for_an_ofd_lock`\*, `test_mapping_keeps_its_own_write_lease` |
| W24 | A disk from a running clone | Fault model | `test_disk_of_a_clone_of_running_machines_is_refused`\* |
| W25 | Two restores repeat ids | Fault model | `test_two_forced_restores_from_one_backup_issue_different_ids` |
| W26 | A quota's count after a rollback | Fixed at level 2 | `test_repair_alone_corrects_the_file_count` |
| W27 | An old link across quotas | Reported at the upgrade | `test_hard_links_across_quotas_of_an_earlier_release_are_reported` |
| W28 | An early `EDQUOT` | No effect | `test_refusal_before_the_close_of_an_unlinked_file_has_no_effect` |
| W29 | A debugger repeats a write | Fixed | `test_signal_that_a_debugger_outside_the_pid_namespace_suppresses_repeats_no_append` |
| S1 | A revoked key works after a forced restore | Fixed at level 2 | `test_shared_key_waits_for_a_storage_node_that_has_its_revocation` |
| S2 | A cut-off server accepts a revoked key | Protocol | `test_isolated_server_refuses_a_revoked_key`\* |

\* An expected failure, which shows the limit. The tests of L13 and W25 cover only the detected cases.

The real-process tests of the fixed entries were run against 0.2.0, and each failed in at least one of its cases, with these exceptions. Those of L2 depend on a race, and passed in
four runs; [they failed](bugs/zeroing-after-a-size-reply.md) when that release was made. That of W4 passed in one run, and failed in 4 of 6 on a later build without its fix. Those of L15 could not run without that release's library.

**Open.** A split write with an invalid or changing buffer is applied request by request, which is its program's fault. The fence of L8 does not reach
[another mount point](locks-across-mounts.md#another-mount-point-is-not-fenced), nor the successor of a mount of 0.2.0. On a read-only mount without a hidden inode, a page fault can briefly show the zeros of W4.
