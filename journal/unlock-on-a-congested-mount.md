# An unlock wrote nothing back on a congested mount

**Found by** an independent test of the writeback before an unlock, by a model.

**Symptom.** SQLite committed during an `msync` of 20,000 scattered pages of another file. A later eviction lost that commit, in 3 of 3 runs.

**Cause.** `SYNC_FILE_RANGE_WRITE` alone is `WB_SYNC_NONE`, which FUSE skips while its background requests reach `congestion_threshold`.
The unlock then found no writeback to wait for.

**Test.** `test_store_before_an_unlock_on_a_congested_mount_survives_a_crash` sets the threshold of its mount to 0. It is an expected failure.
