# A test of pinned pages failed with `EIO` under load

**Found by** a run of the CI at a load average of 200. `test_read_is_kept_after_many_reloads_of_its_page` got `EIO` from its read.

**Cause.** The test was wrong. It needs a read that keeps its buffer pinned, and got one by pausing a second mount for 70 round trips. That outlasted the mount's lease,
and `EIO` is the documented result for an evicted client's open file. Every test of that file had the same time limit.

**Fix.** The source is now a FUSE file system of the test harness, which has no lease. The mount under test sees what it saw before: a direct read from another FUSE device.
The workloads and assertions are unchanged.

**Test.** With a delay of 30 s inside the pause, the test failed with `EIO` before, and passes now.
