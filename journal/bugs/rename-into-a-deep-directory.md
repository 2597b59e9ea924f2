# A rename into a deep directory took quadratic time

**Found by** an independent test of the limits, by a model.

**Symptom.** Moving a directory below 80,000 others used a metadata server's core for over a minute.

**Cause.** The check for cycles reads each ancestor of the destination. Each fetch of up to 65 of them from another shard repeated the whole plan, as did each cache miss.

**Rule.** The number of runs of a transaction body does not grow with a size that a user chooses, and neither does one run beyond a limit.

**Fix.** `OperationPlan::ReadAncestor` serves both walks, for cycles and for quotas. After 64 levels, a retry first loads as many further
ancestors as the walk has read, so there are about 10 runs at that depth. A walk over more than 100,000 levels fails with `ENAMETOOLONG`. Such a tree can still be read and removed.

**Rejected.** Skipping the walk for a directory without subdirectories helps only until the user adds one.

**Remains.** The time is linear: 3.4 to 4.6 s at 80,000 levels, on a machine with a load average of 50 to 90. The kernel's rename lock then delayed
that mount's other renames between directories by 1.1 to 1.8 s.

**Test.** `DeepDirectoryTest.RenameRepeatsItsPlanOnlyAFewTimes`.
