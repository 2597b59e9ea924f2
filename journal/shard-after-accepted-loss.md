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
ones. If the checkpoint
is lost and the server has no replica, the shard reports a stall, so that its standby can try.

Test: `test_accepted_metadata_loss.py`. Cost: one failover of each shard per accepted loss of metadata.

## The salvage ran on a server without the replica

Found by a model's independent test of the fix above, with four shards on five metadata servers. After
`accept-loss`, a shard continued from offset 187 of 23620, and 42 of 96 directories gave `EIO`, although
no metadata server had stopped. The standby had everything, and moved it to `rolled-back`.

Cause: a shard that waits at a gap fails over about every 30 s. That unbalanced the load, so the map service
replaced the standby by the idle server, which could not catch up. The next failover made that server the
writer, and its salvage used only its own, empty replica.

Fix:

- A shard keeps a running standby until it serves. Failovers then only swap the two roles.
- The salvage asks the standby for its replica's position (`GetReplicaPosition`). If that is ahead of what this
  server reaches, it commits nothing and reports `kStandbyRequiredStallMs`, and the shard fails over at once.
  The other server reaches a strictly higher offset, so the shard does not move back.

Rejected by reasoning: keeping the roles alone does not cover an empty server that replaced a failed one. An
ordinary stall report does not suffice, because no shard fails over while the journals of all servers stall.

Limit: only the writer and the standby are compared. A server that counts as down during the outage can lose its
role, and its replica is then not used. A shard that has not noticed the loss yet may still get an empty standby;
its writer then has the only replica that counts.

Tests: `test_shards_on_a_server_without_replicas_move_to_their_standby`, and
`ShardAssignerTest.RecoveringShardKeepsItsStandby`. Cost: one request, and at most one more failover, per shard
and rollback. That takeover waits while a standby is up but unreachable from the writer.

## The writer and the standby had both lost their roles

Found by a model's independent test of the second fix. With five metadata servers, a pause of 6 s of a shard's writer and
standby during the outage made `accept-loss` discard 56 of 64 directories. The cause is the limit above.

Fix:

- The salvage asks every server that is up. If one is ahead, the writer sends it `RequestTakeover`. That server names the writer
  in its heartbeats, and the map service assigns it the shard. This replaces `kStandbyRequiredStallMs`.
- A server without a role deleted its replica after 2 minutes. It now also waits until another server serves the shard.

Limit: a server that is down at the time of the salvage is not waited for, because it may never return.

Tests: `test_shard_returns_to_a_paused_server_that_has_lost_its_role` and
`ShardFaultTest.ServerWithoutARoleKeepsItsReplicaUntilTheShardServes`. Cost: one request per server, shard and rollback. That
takeover waits while any server is up but unreachable from the writer.

## The server with the newest replica was down

That limit lost confirmed changes that a disk still had. `accept-loss` of a metadata group now refuses while a metadata server is
down, and the salvage waits for one that fails after the command. `node remove` ends both waits. A rollback by `map restore` alone
does not wait. `fsck` prints the map's rollback count, because lost changes leave nothing that it could check.

Tests: `test_loss_is_not_accepted_while_a_metadata_server_is_down` and
`test_shard_waits_for_a_server_that_fails_as_the_loss_is_accepted`. Cost: the shards are unavailable during that wait.
