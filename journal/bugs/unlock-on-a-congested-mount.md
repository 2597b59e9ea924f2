# An unlock wrote nothing back on a congested mount

**Found by** an independent test of the writeback before an unlock, by a model.

**Symptom.** SQLite committed during an `msync` of 20,000 scattered pages of another file. A later eviction lost that commit, in 3 of 3 runs.

**Cause.** `SYNC_FILE_RANGE_WRITE` alone is `WB_SYNC_NONE`, which FUSE skips while its background requests reach `congestion_threshold`.
The unlock then found no writeback to wait for.

**Fix.** If `cachestat` still shows dirty pages or writebacks after the first passes, or is unavailable, the unlock calls `sync_file_range`
with `SYNC_FILE_RANGE_WRITE_AND_WAIT`. That is `WB_SYNC_ALL`, and also waits for the requests that the kernel still queues.
It runs in its own worker pool, because the writebacks and revocations need the other pools.

**Cost.** One `cachestat` per unlock of a mapped file. On a congested mount, the unlock waits for the queue.
If that wait sees a failed writeback, the kernel clears the flag that a later `close` would report. `SIGBUS` and the error of `msync` remain.

**What remains.** By reading the code, setting an mtime skips the writeback in the same way, so a later writeback can replace that mtime.
That caller holds the inode lock, and a wait for the whole queue under it was not tried.

**Test.** `test_store_before_an_unlock_on_a_congested_mount_survives_a_crash` sets the threshold of its mount to 0. It failed before.
