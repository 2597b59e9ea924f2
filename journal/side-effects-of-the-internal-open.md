# Open: two side effects of the mount's own open

**Found by** an independent test of the clients against a local disk, by a model. The first page read of a file that is
open with `O_RDWR` waits for its `InternalFile`.

- That open breaks the caller's `F_SETLEASE` write lease, so it gets `SIGIO`. Opening earlier would make `F_SETLEASE` fail,
  and omitting the open would lose late stores (see pinned-pages.md). No fix was tried.
- `sendfile` beside `pwrite` stalls for 3 s. Kernel stacks show the cycle: the open waits in `fuse_file_cached_io_open` for
  a parallel write, which waits in `invalidate_inode_pages2_range` for the page being read. Two fixes remain untried:
  not waiting for the open unless the reader has a writable mapping, and `direct_io` for the internal handle. The second
  is safe only while the kernel splices such a handle from its page cache.

**Tests.** Expected failures in `test_known_issues_posix.py`.
