# Compaction beside a snapshot took the free space

**Found by** an independent test of snapshots, by a model.

**Symptom.** Files took 70 MiB of a quota of 100. After a snapshot and truncations, a write of 12 MiB got `ENOSPC`.

**Cause.** The snapshot retained each segment that compaction copied. The limit of half of the free space applied to each copy, not to their sum.

**Fix.** Copies that [free nothing](../space-effects.md), including merges, together leave a quarter of the pool. The deletion of a
snapshot resumes the compactions that it has held up.

**Test.** `CopiesBesideASnapshotLeaveAQuarterOfThePool`. **Cost.** Above that level, garbage stays while a snapshot has its segment.
