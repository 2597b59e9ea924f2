# Wrong answers that the kernel gives without the mount

These were found by models' audits, and remain open. `test_known_issues_kernel_caches.py` has a test for each.
`kernel-file-cache.md` covers the position after overlapping appends and a stopped mount.

## No fix in the mount

- **A lock on a directory excludes no other client.** `fuse_dir_operations` has neither `flock` nor `lock`, so the kernel sends
  no request, and the mount can neither take the lock nor refuse it.
- **`RWF_NOAPPEND` at a former end appends,** on an `O_APPEND` descriptor whose caller cannot be inspected. The request equals that of
  an append that took its offset just before another client's. Refusing both would fail ordinary concurrent appends with `EINTR`, which
  C stdio does not repeat. See `noappend-of-asynchronous-writes.md`.
- **An io_uring read with `O_NONBLOCK` does not advance the position,** on Linux 7.3 without ptrace access. A complete read sends
  the same single request as `read`. Refusing it would refuse every program that opens files with `O_NONBLOCK`.
- **`getcwd` after another client's move** sends no request.

## Narrowed

- **`stat` during the mount's own truncation** returns at most the kernel's cached size. That size now includes every change that has
  returned, so the result can lack only another client's change that overlaps the truncation or the `stat`. The checker accepts only
  that case. Its test races for 3 s, and has not shown it.
