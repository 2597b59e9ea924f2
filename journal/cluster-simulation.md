# Whole-cluster simulation

## Problem

Each module had fault tests against its own model. They did not combine concurrent tasks in real
clients with faults of every role.

## Design

A search for a linearization of a recorded history needs special handling of operations with an
unknown outcome, and reports a violation long after its cause. The workloads instead use data whose
order is known: counters with one writer at a time, and appends that return their offset. Each read
is then checked when it returns. Concurrent overwrites of one range are not covered this way.

The first version ran its steps back to back. Random delays between steps now spread them over the
recovery too. A profile of the first version was flat (about 0.35 CPU-seconds per seed, no symbol
above 4%), so seeds run in parallel processes and nothing was tuned.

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
