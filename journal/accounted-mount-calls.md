# The mount's wrong answers to calls and names: fixed, or a limit

**Problem.** The README listed these cases as bugs. Each had to be fixed, or shown to be a limit of one of three kinds: a local disk does the same, the call fails without an effect, or
the kernel sends no request. [POSIX support](../docs/posix.md) describes the limits. A test shows that there is no request by making the call while the mount is stopped.

| Case | Outcome | Test or proof |
| --- | --- | --- |
| A store discarded after a late reply to a thread outside the PID namespace | Fixed: [that caller is refused](required-privileges.md) | `test_caller_outside_the_pid_namespace_opens_and_changes_nothing` |
| `ESTALE` from such a thread's `open` beside an eviction; its `EEXIST` from `RENAME_NOREPLACE` | Fixed in the same way. The kernel can still answer such a rename itself, without an effect | The same |
| Split writes, `RWF_NOAPPEND`, `link`, and `fchmod` of a removed FIFO, without privileges | Fixed: that mount is refused | `test_writable_mount_without_privileges_is_refused` |
| A split io_uring write applied in part | [Fixed](split-io-uring-writes.md) | `test_mount_large_io_uring_writes.py` |
| Other writes that apply in part, with an exact count | **Still open**, see below | `CallWithAnUnreadablePartIsWrittenRequestByRequest` |
| A large read with parts of two versions | ext4 does the same: 44 of 1,145 reads of 2 MiB beside overwrites | `test_aio_read_beside_overwrites_returns_successive_versions` |
| `RWF_NOAPPEND` appended after its queue entry was reused | Fixed: `EINTR` | `test_rwf_noappend_does_not_append_after_the_reuse_of_its_entry` |
| An io_uring read with `O_NONBLOCK` kept the position, without ptrace access | Fixed: `EOPNOTSUPP` | `UnreadableCallPassesOnlyIfItsProcessHasNoQueue`. This machine's kernel advances the position, so no real mount showed it |
| `FIONREAD` and `SIGXFSZ` after an eviction | No request | `test_size_checks_of_an_evicted_reader_send_no_request` |
| A lookup of the old name detaches a renamed entry or its submounts | No request; first proof | `StarvedThreadDelaysARenameForOneSecond` |
| A lookup during a create shows the file as deleted | No request; second proof | `CreateBarrierTest` |
| `getcwd` after a remote move | No request | `test_getcwd_sends_no_request_after_a_remote_move` |
| `chmod ..` changed the former parent | Fixed: `ESTALE`. It did send a request. Only an `O_PATH` open sends none | `test_call_on_a_parent_outside_the_mount_does_not_reach_the_former_one` |
| A lock on a directory | No request | `test_lock_on_a_directory_sends_no_request_and_excludes_its_own_mount` |
| A rename between hard links detached one beside another client's link | Fixed; third proof for the rest | `test_rename_between_links_detaches_neither_beside_a_new_link`, `RenameLookupsTest` |
| `ESTALE` from `O_CREAT` beside a changing symbolic link | No effect: the shard has refused the create, because the name exists | `CallThatCannotRestartAgainLeavesNoLink` |
| `EPERM` from `fchmod` before the rejoin | No request, and no effect | `test_fchmod_before_the_rejoin_checks_the_old_owner_without_a_request` |
| An old size from `fstat` of a deleted `O_PATH` file | Fixed: `ESTALE` | `test_path_descriptor_of_a_deleted_file_gives_estale_and_no_old_size` |
| `ESTALE` from `chmod` or `setxattr` beside two removals | No effect: the request names a deleted inode | `test_change_that_finds_a_removed_directory_twice_has_no_effect` |
| An early `EDQUOT` before a delayed close | No effect | `test_refusal_before_the_close_of_an_unlinked_file_has_no_effect` |
| A debugger outside the PID namespace duplicated an append | Fixed: outside the host's namespace, only `SIGKILL` is fatal | `test_signal_that_a_debugger_outside_the_pid_namespace_suppresses_repeats_no_append` |

## Proofs

1. **A rename.** A walk holds no lock between its parent's permission check and its revalidation, and sends nothing in between. Once the rename has committed, the only true answer is `ENOENT`, after
   which the kernel invalidates the entry. So the mount can only wait for that thread, and must bound the wait. A barrier that starts before the commit would protect submounts for the same 1 s, but hold every walk
   through the parent during each rename. Without it, 0 of 600 renames beside 1 or 4 polling processes lost a submount, at a load of about 60 on 32 cores.
2. **A create.** The kernel invalidates the negative entry without a request. The mount sees only the walk's earlier permission check, and must decide from the call's path. A link's target
   is not in that path, and a link on another file system is never seen.
3. **Two hard links.** If both lookups return one node, the kernel reports success without a request. Unless both names have existed at once, the mount must therefore return another node, which detaches the name.
   It now looks for that evidence up to 1,000 times instead of once.

## Still open

A split write applies in part if its buffers cannot be read: [the cases](../docs/posix.md#large-writes) are an invalid or changing buffer, and above 256 MiB a stalled one or a mapping of the same file.
A smaller write now waits for its pages without a timeout, as the kernel would: it is copied before it blocks its file.
[AIO batches and vector writes](split-aio-writes.md) were fixed later. The count is exact, and ext4 returns a short count on a full disk too, but it does not interleave two writes. Refusing them would fail
such calls for good, so it was left.
