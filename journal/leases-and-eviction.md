# Leases and eviction

## Problem

A dead client's file must be usable within 15 s, yet a paused server, a storage outage or a
saturated machine must evict nobody. Eviction has several steps, and a failover can interrupt any.

## Decisions

**The eviction clock counts ticks.** Comparing a deadline with the monotonic clock evicts every
client when the server resumes from a pause. Adding the measured stall time to each deadline needs
every kind of stall to be measured. Instead a monitor sleeps 500 ms, runs an empty transaction,
which waits for the journal, and adds a nominal 500 ms to each timer. Any delay of the server slows
that clock. Safety does not depend on it: it is never faster than real time.

**The map is the only eviction state.** The monitor only asks for a blocklist entry. All else is a
reaction to a blocklisted instance that has a journaled session. `client evict`, another shard's
decision and a takeover therefore share one path, and no "evicting" record exists.

**Cache grants expire without the map service.** The original design ends every grant through the
blocklist, so one dead reader would block a directory for the length of an etcd outage. An expired
session now loses its id and its cache grants at once. Streams and locks still need the blocklist.

**A writer that cannot finish is told apart from one that ignores a revocation.** A stalled writer
asks for replacement segments. Such a request after the revocation extends its timeout from 12 s to
60 s. A first design also stopped the timer while the closing commit waited for other clients'
read grants. That wait cannot occur: opening a stream revokes them, and none is granted to another
client while a stream is open. The same invariant lets commits bypass the reconnect window.

**Results reuse slots.** A row keyed by request id costs a put and a later delete for each mutation.
A result is instead written to a numbered slot of its session, which a later result overwrites once
the client has confirmed it. Errors and the confirmed id are not journaled, because a late duplicate
has an obsolete session id after a failover.

## Races found by reasoning

| Sequence | Effect | Rule |
| --- | --- | --- |
| A delayed `OpenSession` reaches the successor while the client still uses old grants | The reconnect window closes early: a stale read | The request's epoch must be at least the takeover epoch |
| A delayed `OpenSession` arrives after `CloseSession` | A session that nobody renews evicts a healthy client | A session that never had a request ends without blocklisting |
| A failover loses `CloseSession` | The same, and mutations wait 12 s | `CloseSession` works on a session that is not reconnected |
| A replayed `Create` has no grants; the file is then unlinked | An open file is deleted | The replay grants `OPEN` |

The second rule does not survive a failover in the 12 s that such a session lasts. The client is
then evicted and rejoins.

## Evidence

In the simulator, a dead writer's file is readable between 10 and 15 s after the crash; 500 writers
that crash together are all recovered within 15 s in at most 8 epochs; and pausing all storage nodes
or all metadata servers for 2 minutes evicts nobody (`tests/unit/metadata/eviction_test.cc`). The
rejected options were not built.
