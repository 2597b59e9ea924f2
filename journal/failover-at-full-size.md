# A failover at full size

With 4,000 mounts, 32 shards and 600 storage nodes, the loss of a metadata host stalled calls for 4.2 s, and that of a failure domain for 6.8 s. The targets are 3 s and 5 s.
The guess was that a successor is slow with 4,000 sessions. The logs of [that run](where-the-time-goes.md#failures-under-load) show other causes.

## The metadata host

| Seconds | Step |
| --- | --- |
| 1.5 | The heartbeat timeout |
| 1.26 | The takeover, of which 0.79 wait for the old lease |
| 1.4 | Changes wait until every session has reconnected, or for 1.6 s |

Both waits counted from the successor's fence, although the old server had then been silent for 1.5 s.

| Option | Verdict |
| --- | --- |
| A shorter heartbeat timeout | Not tried. Hosts with steal time already come close to it |
| Count from the last heartbeat | Wrong: a server that only the leader cannot hear still renews its lease |
| Count from the time in the last journal batch | Wrong: it needs synchronized clocks, and a fence check writes no batch |
| Each fenced replica reports how long ago it last accepted a request of that writer | Chosen |

A lease starts before its request arrives at three replicas, and recovery fences at least one replica of each segment. So the latest of their times bounds the lease, with two exceptions that
fall back to the fence. A group at another version may have other processes as members. And a checkpoint can deregister the segment of the last batch, so the bound needs an acknowledged batch after
the manifest's commit; an idle shard has none.

The lease is then over before the takeover starts, and unrecorded grants end 2.4 s after the fault, however many sessions are still reconnecting.

| One run each, on a shared machine | Takeover | Longest sample |
| --- | --- | --- |
| Before: 4,000 library clients on four event loops at 600 files/s, one of four servers paused | 0.84 s | 2.28 s |
| After | 0.09 s | 1.75 s |

The successor loaded its sessions in 11 ms. In the simulator, with round trips of 3 ms and one session that never reconnects, eight runs stall for 2.1 to 2.4 s.

The successor also flushes its write buffer during the recovery instead of after it. That gain was not measured alone.

## The failure domain

The domain's metadata servers were down 1.5 s after the fault, and its 112 storage nodes after 5.5 to 6.5 s. That is when the stall ended. Until then, three of five groups had a silent
member. A writer avoids a node after one timeout, which is enough with two nodes in a domain, as in the earlier simulations. With 120, nearly every attempt meets a new one, and the timeouts double. The takeovers
of 3.0 and 4.3 s probably waited for the same.

| Option | Verdict |
| --- | --- |
| A timeout of 1.5 s for every storage node | Not built: four times the heartbeats, and an epoch for each short pause of one node |
| Writers suspect a whole domain after two of its nodes | Not built. Each of 4,000 clients would pay two timeouts, and two slow nodes would move all its writes |
| The leader fails the nodes of a domain that is silent as a whole | Chosen |

A late metadata server makes the leader probe its domain's nodes, if none of those has sent a heartbeat either. They fail once another map server has confirmed the silence of most of them. With 24 nodes
in each domain, the simulator's five domains stall for 1.5 to 2.5 s.

## Moves without a fault

One shard left a server as slow, 12 s after that server had taken over a second shard, for a server that then had two. A server's delay is now divided by its shard count. The other move was for packet loss.
The logs do not say on which link, and the test machines' network may really have lost packets, so that rule is unchanged.
