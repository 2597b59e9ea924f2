# A slow scan of `/proc` suppressed the `SIGBUS` for a lost store

**Found by** a model that read the code after two tests of `test_mount_eviction.py` had failed on an overloaded machine.

**Symptom.** A process stored to a page that another had loaded, and its mount was evicted. The store was lost, and the process got no signal.

**Cause.** The scan for writable mappings returned no process after 4 s, because the failed writeback and a revocation wait for it.
One process with locked mappings sufficed.

**Fix.** Only the writeback stops waiting after 4 s. The scan continues, and signals each process when it finds it. It gets another worker every 500 ms, up to 8,
so a blocked process does not hide the later ones.

The scan can now outlast the 10 s for which a new open waits, and `/proc` shows the same inode for old and new mappings. So before the first new open
with `O_RDWR` returns, the mount lists the processes. Each such open removes its process from the list, unless that already has a writable mapping. Only
listed processes get the signal. This replaces the rule that ignored the scan if the file had been reopened, which also lost signals.

**Rejected.** The node id in `name_to_handle_at` of `/proc/PID/map_files` would identify a mapping exactly, but needs root. An open without a timeout could wait
forever for an unrelated process.

**Tests.** `test_blocked_scan_signals_only_the_old_mappers` blocks the scan with a preloaded library, and failed before. The two older tests
skipped if the store was in the file at their end, which would have hidden a write after the eviction. They now stop the mount, evict it, and read the
file through another one. Only a store that is visible then causes a skip, and they assert that it never appears later.

**Cost.** While an evicted file with pages is still open, an open with `O_RDWR` can read the mappings of its process.

**What remains.** The scan misses a process that has loaded no page and unmaps the file first: FUSE announces neither its mapping nor its store.
An older process that receives a new descriptor through a socket, and maps it during a scan of over 10 s, gets a needless signal.
