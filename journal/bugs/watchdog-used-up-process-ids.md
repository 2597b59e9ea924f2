# A stopped mount's watchdog left 65 blocked processes for each mapped file

**Found by** an independent test of the mount at its limits, by a model.

**Cause.** A [drop of pages](pages-of-a-stopped-mount.md) blocks at a dirty page, and was split 32 times for each file, without a total limit. About 500 files could use up 32,768 process ids.
A failed `fork` also left its file's pages cached, without a retry.

**Fix.** The processes for halves have two budgets in shared memory, to which a process returns its unit when its drop ends: 2,048 for files that are open with `O_RDWR`, and as many for the others.
One budget would let dirty files, where a split seldom finds a clean page, keep the others' outdated pages cached. After a failed `fork`, the drop is due again.

The first version still split depth first. The locked pages of one readahead then took the whole budget before the second half of the file was tried, which
`test_stopped_mount_serves_no_page_after_its_eviction` showed. The largest ranges now come first.

**Cost.** Beyond about 200 files with one unwritten page, or 32 with many, more of the clean pages after a dirty one stay until the mount runs again.

**What remains.** Each such file still takes one process, because only a blocked drop shows that it has a dirty page.

**Test.** `test_stopped_mount_bounds_the_processes_for_its_dirty_files`, which fails on 0.3.0. The retry has no test.
