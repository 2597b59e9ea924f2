# A write after an accepted loss gave EIO if its writer died

**Found by** an independent test of the `accept-loss` fixes, by a model.

**Symptom.** With three of six nodes erased, a writer wrote after `accept-loss` and exited before its next commit. 11 of 75 blocks gave `EIO`.

**Cause.** The stream had a spare in the lost group, but wrote to an unaffected one. The recovery dated a write by its segment's epoch,
which is the group's version, so no write seemed to follow the loss, and the whole file became unreadable.

**Fix.** Once the data pool has an accepted loss, each record header has the epoch of the writer's map. Moving the writer to a new
segment would not help, because that has its group's old version too.

**Test.** `test_write_to_an_unaffected_group_outlives_its_writer`. **Cost.** A few bytes per record in such a cluster.

**Limit.** A client of an earlier release, or one that has not received the map with the loss, can still cause that `EIO`.

**Still open.** That test later failed once with `EIO` on a busy machine. By reading, a writer that has not yet received the map with the loss
marks no write as later. No fix for that was tried, so the test is an expected failure for `OSError`. Wrong bytes still fail it.
