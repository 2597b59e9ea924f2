# A create beside a lookup of its name showed the new file as deleted

**Found by** an independent test of [the rename barrier](rename-beside-a-lookup.md), by a model. With one process polling the name,
`/proc/self/fd` showed 30 to 40% of the new files as deleted, and with four, 70%.

**Cause.** From its lookup until the reply to its create, an `open` has a hashed, negative entry. `fuse_dentry_revalidate` declares an expired negative entry
invalid without a request, so any other walk unhashes it. `fuse_create_open` then instantiates the unhashed entry. `mkdir` and `mknod` hash theirs again.

**Fix.** `CreateBarrier` keeps the walks away from that entry. The lookup's `ENOENT` waits for the walks that have just passed the parent's permission check.
A later walk waits in that check, if its path has the name. It would otherwise wait for the parent's lock.

- The first version held only the getattr, and still lost 14 to 34% in another user's directory. There a walk's last request reads the ACL, which is now held too.
- `ReadPath` rejected a path unless the 1,024th byte after its start happened to be 0. It now looks for the terminator.

| Rejected | Why |
| --- | --- |
| A timeout for the negative entry | `stat` would give `ENOENT` after another client has seen the file |
| `ESTALE` after the create | The restarted call would fail with `O_EXCL`, and can meet the same race |
| Holding every walk through the directory | Continuous creates would starve them |
| Reading the call at each `ENOENT` | A single thread created about 25% fewer files on an overloaded machine |

**Test.** `test_mount_create_race.py`. Its `open` cases failed before, and its `stat` cases in some runs. The original race gave 0 of 4,758 files.

**Cost.** None was measurable for one thread. Eight processes that create files in one directory made 361 and 375 a second instead of 403 and 447, on an overloaded machine.

**A fault of this fix.** An independent test of it, by a model, stalled a name for 30 s: its thread got `ENOENT` from `stat`, and then slept in an unrelated `open` with `O_CREAT`.
A creation now ends 100 ms after its last reply. `test_failed_lookup_before_an_unrelated_open_blocks_no_create` failed before.

**What remains.** The mount must be able to read both calls, and the name must not come from a symbolic link's target. As for renames, a thread that is
blocked counts as having applied its reply, which can be wrong on an overloaded mount: 1 of 2,000 files at a load of 70 on 32 cores.
`test_create_beside_a_lookup_keeps_the_entry_attached_without_ptrace_access` is the expected failure.
