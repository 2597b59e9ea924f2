# An evicted descriptor reported a false end of file

**Found by** an independent test of the core, by a model. For up to 1 s after another client's append, `sendfile`, `splice` and `copy_file_range`
returned 0 at the old size instead of `EIO`.

**Cause.** The shard does not know an evicted descriptor, so only the poll raised its node's cached size. The kernel answers beyond that size by itself.

**Fix.** The mount drops the node's pages and raises its size to 2^62, so every read reaches the mount. It makes the kernel ignore each later
reply, which `fstat` still returns. The reply to a permission check must be cached, so that has the same size. An open of such a node first restores the size.

**Test.** `test_evicted_descriptor_reports_no_false_end_of_file`, which failed before.

**Cost.** `statx` with `AT_STATX_DONT_SYNC` shows that size. Without ptrace access, `access` through an evicted node uses the mode of the eviction's time.
