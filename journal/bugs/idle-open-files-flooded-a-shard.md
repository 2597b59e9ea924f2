# Idle open files flooded a shard

**Found by** an independent test of the limits, by a model. Two mounts had 8,000 idle files open beside 2,000 sessions.
The shard got about one query and sent one revocation for each file and second.

**Cause.** A mount polls each open file once a second, which is free under a read grant. Beyond the session's share of grants, each poll's new grant recalled another file's.

**Rule.** The requests of an idle mount do not grow with its descriptors.

**Fix.** A shard leaves each session at least 256 grants. With more open files, those without cached pages share a rate of 4 polls a second.
A change updates each kernel's size before it returns, so their polls only find the growth by a call that never returned.

**Rejected.** Exempting open files from the recall would let descriptors exceed the shard's memory budget. Without any poll, a dead writer's last append would never reach the kernel's size.

**Cost.** On such a mount, that append reaches `sendfile` and `splice` later: after 250 s with 1,000 open files.
Files that have pages, from a mapping or `sendfile`, are still polled each second, so thousands of those still load a shard.

**Test.** `PageCacheTest.IdleOpenFilesWithoutGrantsCauseFewQueries`.
