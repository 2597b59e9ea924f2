# The clients' herd at a successor

## Problem

At full size, the loss of a metadata host stalled the median host for 15.2 s, against a target of 3 s (`where-the-time-goes.md`). All 4,000 clients came to the successor as soon as
the map named it. Its host handles 5,000 to 15,000 packets a second, and the recovery's own round trips waited behind theirs.

## The limit

A client sent its old poll, which the successor parked and then refused, a keepalive, a probe, `OpenSession` and a new poll. Whether it had anything to do there made no difference.
In the simulator, with no limit on packets, that was 2.4 writes per client before the shard served, and 6.6 in the first 5 s, of which about 2 were the ordinary load of the successor's two shards.
With their answers, the extra ones take 4,000 clients about 6 s at 0.2 ms each. Once the queue reaches 1 s, each client adds probes on new connections, and from 0.6 s on heartbeats time out.

The least is nothing before the shard serves, and then one `OpenSession` and one poll from each client that has a call. That is about a quarter of them after 2 s.

## Options

| Option | Verdict |
| --- | --- |
| Open connections to the standby in advance | Not built. With 32 shards on 32 servers, they are open already |
| Spread the reconnections over seconds | Not built. A change waits for each holder of a recorded grant, so the spread becomes the stall |
| The same, and the successor recalls the holders that it waits for | Not built. It needs a path through other shards too, and still costs two round trips for each client |
| A flag in the map for a shard that serves | Not built: another epoch within the stall, and all clients would still come |
| **Clients wait at another shard, which has idle sessions removed in batches** (b6a0e17d) | Chosen. The removal is the existing close of an idle session, so it needs no new argument for safety. After any failure, or with an earlier release, the client reopens as before |
| No probes for 1.5 s after the successor serves (b6a0e17d) | Removed by 36436962. It caused evictions, and gained nothing measurable |
| Overlapping batches of forwarded renewals (b6a0e17d) | Kept. By calculation, a shard must be 1.5 s late instead of 0.75 s before all its clients poll it. No gain was shown |
| **New directories avoid the successor** (e6721fff) | Chosen. Its load figure started at 0, which attracted directories, and it had no sample of its peers to shed any. Two shards on one server each got a full share |
| A slow standby is replaced (e6721fff) | Kept, with tests but no measurement. It takes 15 s of slow heartbeats, and a shard has no ready standby during the restore |
| Move a slow server's shard to a server that has one | Not built. The detection takes 15 s, and the observed episode was over by then |

## Simulation

`failover_simulation failover MICROSECONDS 8` has 32 shards on 32 servers. Each of its 250 clients stands for 16, so `kMinBusyRequestsPerSecond` was 13 in all these builds.
It has no acknowledgements or retransmissions, so its packets count for more than real ones. The figures are for seeds 1, 2 and 3.

| 0.11 ms per packet | Serves after (s) | Writes per client until then | In 5 s | Longest call (s) | Calls over 1 s | Failovers |
| --- | --- | --- | --- | --- | --- | --- |
| 44942827 | 4.7; 5.6; 4.8 | 10.1; 11.5; 9.9 | 10.2; 11.5; 10.0 | 4.8; 5.6; 5.3 | 86; 114; 104 | 3; 3; 3 |
| Waiting at other shards | 1.6; 1.6; 1.3 | 1.1; 1.3; 0.8 | 4.7; 5.0; 4.8 | 2.8; 2.6; 1.6 | 100; 121; 67 | 3; 3; 3 |
| And placement | The same | The same | 4.5; 4.8; 4.7 | 1.8; 2.1; 1.7 | 10; 18; 67 | 1; 1; 3 |
| And 36436962 | The same | The same | 4.6; 4.8; 4.6 | **1.8; 2.2; 1.5** | 10; 18; 6 | 1; 1; 1 |

The writes that remain before it serves are mostly the other shard's load. At 0.05 ms, waiting alone took the longest call from 3.0 and 3.1 s to 1.5 and 1.6 s.

**At 0.14 ms the target is still missed:** 4.2 and 4.5 s with three failovers, against 5.4 and 4.7 s without the change of placement. Such a host is too close to its limit with one shard to take a second.
Only a spare server avoids that. Clients also send more `ConfirmWriter` calls to every shard while one is silent, because the confirmation of all writers then fails; that is unchanged.

**A starved server without a failover gains nothing.** In the case `starvation`, the longest call was 0.8 and 0.6 s before and 0.2 and 0.9 s after at 0.25 ms. At 0.4 ms, it was 1.9 s before and 2.4 s after, with a failover in both.
The rule for packet loss is unchanged too, but the log of a move now names the link.

## Real processes

500 library clients with private connections ran 560 files/s on eight shards, and an HTB class limited the successor's port to 2,700 to 4,000 packets a second. **The times are of no use:** the machine's load average
was 200 to 340, and the longest call took 4.2 to 11.8 s before and 2.3 to 11.8 s after. The successor lost its shards for packet loss in two of seven runs before, and in none of seven after.
New clients passed one failover on servers of 0.3.0 without a failed call.

## A regression

An independent test by a model cut a client host off from a server and its standby, and then stopped the server. Up to six of eight idle clients were evicted, and none before. Their first request
to the successor was now `OpenSession`, which had no watchdog, so they looked for a relay 5 s later. 36436962 adds the watchdog, and a client leaves its proxy 2.5 s before the end of its lease instead of 1 s
(`TakeoverRelayTest`). So after a long outage, as with the loss of the map leader, more clients come to the successor directly.
