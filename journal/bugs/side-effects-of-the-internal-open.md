# Two side effects of the mount's own open

**Found by** an independent test of the clients against a local disk, by a model. The first page read of a file that is
open with `O_RDWR` waits for its `InternalFile`.

- That open breaks the caller's `F_SETLEASE` write lease, so it gets `SIGIO`. Opening earlier would make `F_SETLEASE` fail,
  and omitting the open would lose late stores (see pinned-pages.md).
  The kernel leaves no third way: `do_dentry_open` calls `break_lease` for every open but `O_PATH`, which reaches no page, and
  `check_conflicting_open` refuses a write lease beside any other open file. A duplicate of the caller's descriptor from `pidfd_getfd`
  would break no lease, but would prevent the file's release, and so keep its lease and `flock` after the caller's `close`. None was built.
- `sendfile` beside `pwrite` stalls for 3 s. Kernel stacks show the cycle: the open waits in `fuse_file_cached_io_open` for
  a parallel write, which waits in `invalidate_inode_pages2_range` for the page being read. The internal handle now has `direct_io`,
  whose open does not wait. That is safe only while the kernel splices such a handle from its page cache, so `ProbeKernel` tests it.
  The fix has no cost.

**Tests.** `test_sendfile_does_not_stall_beside_writes` failed before. The lease has an expected failure in `test_known_issues_posix.py`.
