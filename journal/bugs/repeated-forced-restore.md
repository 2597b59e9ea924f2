# Two forced restores from one backup issued the same ids

**Found by** a review of the restore, by a model. **Symptom:** two different files got one inode number.

**Cause.** Each restore skipped a fixed count of ids from the same state. Without copies of the map, nothing records the first restore.

**Fix.** Only the clock differs, so a rollback also skips 3,815 ids for each second since the shard's last surviving change.
The count wraps at 2^38, so that a wrong clock takes at most 3% of a shard's ids.

**Limit.** Ids can still repeat if a shard issues more than that on average between the two restores, or if the clock is set back.
No exact fix exists without surviving state. A rate that covers a saturated shard, 61,000 a second, would use up the 43 bits in four
years; a random multiple of 2^32 would take feed record numbers backward half of the time. Epochs, node ids and group ids still repeat:
a higher epoch would hide a disk that returns from the first restore.

**Test.** `test_repeated_restore.py` fails without the fix. **Cost:** 1.4% of a shard's ids for each year that it is rolled back or idle.

## The map service's ids, and a clock that was ahead

A review of that fix, by a model, found two gaps.

- Instance ids and the ids of journal and checkpoint segments still repeated. A forced restore now adds the same offset to them, from the wall clock.
- The offset was 0 for as long as a shard's stored clock was ahead of the wall clock. A negative time now wraps like a positive one, which takes up to 3% of the shard's ids.

`test_repeated_restore.py` and `RollbackIdOffsetTest` fail without these fixes. Node and group ids have 32 bits, too few for a clock.

## Epochs, and restores without `--force`

An independent test of the operator's tools, by a model, lost etcd again before any storage node had restarted. No mirror had the first
restore, so the second issued the same epochs and instance ids: the service halted again, and new mounts got the ids of running ones.

Every restore now adds the clock's offset to the epoch, instance ids and segment ids. A mirror from the first restore is still
noticed, by its lineage. A forced restore also skips 3.7 node and group ids a second, modulo 2^24, so those repeat only if more were
issued on average in between. **Tests:** `RestoreTest.TwoRestoresFromOneCopyIssueDifferentIds` and
`test_two_restores_from_the_same_mirrors_issue_different_epochs`. **Cost:** up to 1.2% of the group ids for each forced restore.

A review of that fix, by a model, found that the offset wraps every 2.3 years, so a second restore could get a lower epoch than the first.
The epoch's offset no longer wraps. **Test:** `RestoreTest.LaterRestoreFromOneCopyHasAHigherEpochAfterTheIdOffsetWraps` fails without
that. **Cost:** each restore skips about 2^43 of the 2^64 epochs.
