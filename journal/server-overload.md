# Overloaded servers: request queues, status floods and evictions

Real-process figures are from a 32-core machine shared with builds, at a load average of 110 to 270.

## Problem

With 150 processes in `cluster wait`, a cluster of 32 metadata servers and 600 storage nodes was not
ready after 60 s; alone it took 3 s. Each waiter asked for the status ten times a second, and each
request probed 632 servers and serialized the map. A request timed out after 1 s and was sent again,
but the leader still executed the first copy. Separately, the main job at 16,000 files/s on 143
machines got healthy clients evicted.

## Requests that nobody waits for

| Option | Result |
| --- | --- |
| A timeout in the header, counted from arrival | Not built. The backlog is in socket buffers, before the server sees an arrival |
| A deadline in the caller's clock | Not built. It needs a clock offset per connection, and misses calls that end early, such as hedged reads |
| A cancel frame | Chosen. It needs no clock, but the server must read ahead to find it |

Reading ahead gives the server its own queue, so urgent methods can bypass it and connections can
take turns. A separate connection for leases would have added one for each client and shard. The
queue yields to the event loop after 5 ms, so timers and pings run under any backlog.

The cost, from `rpc_benchmark` with 64 concurrent calls, in CPU time of both ends, alternating:

| Payload | Before (us per call) | After |
| --- | --- | --- |
| None | 2.3, 2.9, 2.4 | 3.1, 2.6, 3.2 |
| 8 KiB | 12.4, 8.7, 10.8 | 10.9, 9.9, 9.8 |

## Status requests

The queue limits only the start of a handler, and a status request does most of its work later. So
the requests that arrive together share the next batch of probes, and batches are up to 500 ms apart.
A cached status would have been simpler, but `status` after `cluster stop` must show the node as down.
Waiting commands no longer receive the map.

With the queue and the batches together, the start with 150 waiters took 12, 11 and 10 s and one leader
term. With 4,000 library clients also registering, each on its own connections, it took 28 s and one
term (one run). The two changes were not timed separately.

## Evictions

The eviction clock already slowed down with the shard's event loop and journal. But a revoked stream
also needs its appends and its commit, and the longer timeout applied only to a writer that asked for
segments. A writer that has used its resend budget asks for none.

The first test made all disks slow and evicted nobody: the journal was on them too, and slowed the
clock. With the journal on fast nodes and data disks that take 4 s, the writer was evicted after 12 s.
Whether this caused the evictions on the 143 machines is not confirmed.

| Option | Result |
| --- | --- |
| A longer timeout for every stream | Not built. A stall of 57 s was measured, and no constant bounds an overload |
| No eviction while the client renews its lease | Not built. A client that is partitioned from storage would block its files forever |
| The poll reports pending storage calls, and whether their servers answer pings | Chosen. Pings bypass the queue, so they distinguish an overload from a partition |

With that rule the writer stayed, but its 32 MiB write had not finished after 10 simulated minutes.
Appends timed out after 10 s, and a timeout bypasses the resend budget, so the copies kept the queues
longer than the timeout. An append of file data now waits for as long as its node answers pings.
