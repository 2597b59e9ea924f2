# One mount ended another with `SIGBUS`

**Found by** an independent test of the mount, by a model.

**Cause.** A user wrote over 1 MiB from a mapping of one mount to a file of another. The second mount read that buffer, and so loaded its pages. The first took it for a user of the mapping,
and signalled it when a store was lost. Any user could provoke that.

**Fix.** A mount's process ignores `SIGBUS`. The kernel still enforces the signal of a real fault. Checking each process's mappings instead would wait for the lock of an
address space, before the reply to a failed writeback.

**What remains.** A debugger that has loaded such pages still gets the signal, and so does a mount of an earlier release.

**Test.** `test_lost_store_does_not_end_a_mount_that_read_the_mapping`, which failed before.
