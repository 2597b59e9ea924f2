# Whole-cluster simulation

## Problem

Each module had fault tests against its own model. They did not combine concurrent tasks in real
clients with faults of every role.

## Checking reads

| Option | Outcome |
| --- | --- |
| Search for a linearization of the recorded history | Not built here: it needs special handling of unknown outcomes, and reports a violation long after its cause. The black-box checker does it |
| Counters with one writer at a time | The first version. Each read is checked when it returns, but concurrent overwrites, client crashes and cancellation are not covered |
| Registers with unique values | Chosen. A write and its reads form one interval, and the history is invalid if two values must each precede the other. That is one comparison per value when an operation ends, and a write without an end needs no special case |

A write that returned `EIO` is held to more than linearizability: it may not take effect after a
write that began later.

## Making the faults matter

| Version | Seeds | CPU-seconds per seed | Product bugs |
| --- | --- | --- | --- |
| Up to 3 transient faults or one storage loss; files closed after each write; feeds read at the end | 50 | 0.17 | 0 |
| Plus open streams, client crashes, live consumers, small caches and 9 more faults | 1,200 | 0.48 | 0 |
| Plus up to 5 faults overlapping a storage loss, cancellation and filled nodes | 3,000, then 1,300 | 0.6 | 2 |

Both bugs needed two faults at once and occurred in one seed each. The profile is flat (allocation
12%, no other symbol above 4%), so seeds run in parallel processes and nothing was tuned.

To see whether the random faults alone are strong enough, each defect of `scripts/check-defects.sh`
was run against seeds 1 to 60 of the last version. The script itself uses directed tests, because
those do not depend on the schedule.

| Defect | First failing seed |
| --- | --- |
| Acknowledging at two replicas; applying a retry twice; trimming an unacknowledged record | 1 |
| Skipping the sync | 2 |
| Ignoring the barrier | 5 |
| Skipping the blocklist check on one replica | 10 |
| `ENOSPC` before the cancel commits | 36 |

## Bug: a consumer was told that retained records were trimmed

A consumer's map relay was cut off from the map service while a new node brought new groups. The
shard named archive blocks in one of them. After 30 s the read took the unknown group for a retired
one, and the consumer failed with "not retained". File reads are safe from this because the barrier
covers the epochs of their groups; feed replies had no such epoch. They now carry one. A longer
timeout would only have moved the failure. The regression test is
`ConsumerWithALaggingRelayReadsTheArchiveFromNewGroups`.

## Bug: a full pool and dead nodes stalled writes without an end

With two of six nodes dead and the others full, writers kept their last segment, which had a dead
replica, and ignored the `ENOSPC` of each request for a replacement. The repair that would have ended
the wait needed space, and the write that had filled the pool was among those waiting, so its file was
never deleted. A writer now abandons a stalled segment once its authority reports a full pool. The
cost is an `ENOSPC` for a write that was only slow when the pool filled. Journals keep waiting. The
regression test is `WriteThatWaitsForItsReplicasFailsOnceThePoolIsFull`.

## Bug: a duplicate OpenSession evicted a healthy client

This bug was known before the simulation ran. A delayed duplicate of OpenSession after CloseSession
creates a session that the client does not know. The shard removed such a session without
blocklisting, but the distinction was only in memory: after a takeover every restored session
counted as established, missed its lease and evicted its client.

The session row now carries a suffix until the first lease renewal, which already waits for the
journal. A session with a journaled request result also counts as established. Remembering closed
sessions instead would need a table with its own expiry. The regression test is
`FailoverEvictsOnlyClientsThatUsedTheirSession`.

## Wrong guesses

- The coverage check first expected `capability.recalled`. That trace point marks recalls above a
  holder's share of grants, not revocations, and these workloads never reach it.
- `SurvivesPowerLossOfEveryNode` was expected to detect a skipped sync, but passes with that defect.
  `scripts/check-defects.sh` uses the local store's model test instead.
- Pausing a server at a trace point does not stop the journal write of the same event. The test of
  two competing recovery results also isolates the server.
- Four kinds of failure were errors of the simulation. Compaction changes `content_version` without a
  feed record. The test helpers leaked a file handle when they were cancelled. A removed node that is
  restarted joins again. With two members of a group down and the third restarted, the group waits
  for `node lost`, as documented.

## Counts of faults and races

Seeds 1 to 1,800 passed at bb86a50 (`scripts/simulate.sh 1800`). Some of their counts:

| Event | Count |
| --- | --- |
| The rarest fault | 335 |
| A trusted replica checked | 392,122 |
| Work held at a barrier | 929 |
| A blocklisted append rejected | 1,639 |
| An epoch that waited for admitted appends | 8,583 |
| An evicted writer's stream recovered | 5,506 |
| A recovered tail rewritten | 853 |
| A write cancelled | 1,722 |
| A retry answered from its journaled result | 19,635 |
| A shard failover | 1,362 |
| A cross-shard decision restored at a takeover | 653 |
| A torn commit dropped at a restart | 47 |
| A trimming of the feed archive | 6,117 |
