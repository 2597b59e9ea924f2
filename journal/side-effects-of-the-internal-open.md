# Two side effects of the mount's own open

**Found by** an independent test of the clients against a local disk, by a model. The first page read of a file that is
open with `O_RDWR` waits for its `InternalFile`.

- That open breaks the caller's `F_SETLEASE` write lease, so it gets `SIGIO`. Opening earlier would make `F_SETLEASE` fail,
  and omitting the open would lose late stores (see pinned-pages.md). No fix was tried.
- `sendfile` beside `pwrite` stalls for 3 s. Kernel stacks show the cycle: the open waits in `fuse_file_cached_io_open` for
  a parallel write, which waits in `invalidate_inode_pages2_range` for the page being read. The internal handle now has `direct_io`,
  whose open does not wait. That is safe only while the kernel splices such a handle from its page cache, so `ProbeKernel` tests it.
  The fix has no cost.

**Tests.** `test_sendfile_does_not_stall_beside_writes` failed before. The lease has an expected failure in `test_known_issues_posix.py`.
