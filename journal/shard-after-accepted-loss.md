# A shard never served again after `node accept-loss`

Found by a model's independent test of the operator's procedures.

## How it showed

Three of four storage nodes lost their disks, and the operator accepted the loss. A shard with one journal
segment in the lost group logged "lacks sequence=49 but acknowledged_sequence=96" forever, although its
server's disk was intact. A running shard hid a lost checkpoint until its server's disk was replaced.

A model's check of the rollback fix found the same with running metadata servers and three old disks: the shard
appended after the gap, and its next failover never ended.

## Cause

Recovery treated each gap as a fault to wait out, and nothing used the local replica as a source.

## Fix

Accepting a loss in the metadata pool already counts a rollback in the map. It now also gives each shard a new
writer. The first takeover after a rollback:

1. recovers the journal's writes on both sides of each gap;
2. asks trusted replicas for the length of each segment of the checkpoint and the journal;
3. if anything is missing, or the local replica is ahead, replays from the later of the replica and the
   checkpoint up to the next gap;
4. uploads that state as a new checkpoint, and commits it in place of the old checkpoint and journal.

Without a rollback, a gap still stops the recovery, so no loss is accepted silently.

Batches after a gap that the replica does not cover are dropped. They are physical updates that depend on the lost
ones. The takeover does not compare the replicas of different servers; one that is ahead is kept in
`rolled-back`. If the checkpoint is lost and the server has no replica, the shard reports a stall, so that
its standby can try.

Test: `test_accepted_metadata_loss.py`. Cost: one failover of each shard per accepted loss of metadata.
