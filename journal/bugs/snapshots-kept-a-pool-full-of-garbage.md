# Scheduled snapshots kept a pool full of garbage

**Found by** an independent test of snapshots, by a model.

**Symptom.** Files were truncated to an eighth, but the pool stayed full despite `--expire-when-full`, and also if they were in an excluded tree.

**Cause.** Compaction skipped each segment that was older than the newest snapshot. Such a segment is still live, so no snapshot had `retained_bytes`.

**Fix.** The garbage that compaction skips counts as what the snapshots' deletion [frees](../space-effects.md). Compaction asks
whether the snapshots show the file at all.

**Tests.** `DeletesASnapshotThatKeepsGarbageFromItsCompaction`, `FullPoolFreesTheGarbageOfAnExcludedTree`.

**Cost.** Freeing that garbage takes every snapshot that has the segment, including the newest.
