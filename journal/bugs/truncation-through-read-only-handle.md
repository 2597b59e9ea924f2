# The libraries truncated a file through a read-only handle

**Found by** an independent test of the libraries, by a model.

**Symptom and cause.** `epochfs_ftruncate` on an `O_RDONLY` handle emptied the file. Such a handle has no write token, so the shard
checked the mode bits, as for a truncation by path. On a mount, the kernel refuses the call.

**Fix.** The call checks the handle's access mode and fails with `EINVAL`. A write lock on a read-only handle still succeeds, since it harms no data.

**Test.** `test_library_truncates_only_through_a_writable_handle` fails on 7726553. **Cost:** none.
