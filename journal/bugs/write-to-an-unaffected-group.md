# A write after an accepted loss gave EIO if its writer died

**Found by** an independent test of the `accept-loss` fixes, by a model.

**Symptom.** With three of six nodes erased, a writer wrote after `accept-loss` and exited before its next commit. 11 of 75 blocks gave `EIO`.

**Cause.** The stream had a spare in the lost group, but wrote to an unaffected one. The recovery dated a write by its segment's epoch,
which is the group's version, so no write seemed to follow the loss, and the whole file became unreadable.

**Fix.** Once the data pool has an accepted loss, each record header has the epoch of the writer's map. Moving the writer to a new
segment would not help, because that has its group's old version too.

**Test.** `test_write_to_an_unaffected_group_outlives_its_writer`. **Cost.** A few bytes per record in such a cluster.

## The writer's map lacked the loss

That test later failed once on a busy machine. `AcceptedLossTest.WriteWithAnOutdatedMapOutlivesItsWriter` confirms the cause by delaying
the writer's map.

**Fix.** A node refuses file data whose header precedes an accepted loss. The writer then waits for a newer map and uses another segment.
The command returns only when every node that is up has the map. Only the losses in the stream's own groups count for its recovery.

Rejected: letting each node write its own epoch into the header. A record that was delayed across the loss would then seem to follow it.

**Cost.** Writes wait until their client has that map. The command fails, with the loss accepted, if it cannot reach a node for 60 s.

## The write was already committed

With that fix, the integration test still failed: there was a second cause. A commit after the loss left the recovery no write to date,
while a standby segment in the lost group was still registered. Each commit now stores the epoch of the writer's map at its creation.
The request header's epoch would not do, because a retry raises it.

**Test.** `AcceptedLossTest.CommittedWriteOutlivesItsWriter`. **Cost.** A few bytes per commit.

## A write between two lost ones was readable

**Found by** a model's reading of that code. The writes after a stream's last gap counted as final, although a later write could be lost
too, and then read as older bytes. They now count only if one of them follows the loss.

**Test.** `AcceptedLossTest.WriteBetweenTwoLostWritesIsUnreadable`. **Cost.** More intact bytes give `EIO` until `fsck --accept-loss`.
