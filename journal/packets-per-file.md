# Packets per file

## Problem

At the design size, a file took 49 packets, and the software network used 10 of its 22 ms of CPU time. A shard's host sent and received 22 of them
through one thread that was 65% busy (`where-the-time-goes.md`). The guess was that most of the 14 packets without data could be removed.

## Causes

Frame headers are not encrypted, so a capture can name the method of each packet. A bare TCP acknowledgement was charged to the last frame in the other direction.
The captures ran on one machine, in a network namespace with the same MTU of 60,000. The counts below combine those causes with the request counters of the five-minute run of 99140f22.

| Cause | Packets per file at the design size | Removable |
| --- | --- | --- |
| Appends and reads, with their responses and further segments | 23 | Only with fewer writes or replicas |
| A client acknowledges each node's last response; a node acknowledges a large append | 6 | No |
| Name changes, queries and their responses | 11 | `CommitStream` already shares the rename's packet and batch |
| Epochs: the response, the next request, and its acknowledgement | 2.7 | **A third** |
| Revocations: the same three | 1.5 | No: the next request carries the release |
| New connections, at about 10 packets each | 3 to 6, falling during a run | **4 of the 10,** and some connections |
| Feed reads, deletions, load samples, link probes and forwarded renewals | 2 | Only by delaying them |

**Most bare acknowledgements stay.** Linux delays one by at most 40 ms or the round-trip time, and no socket option raises that. A task's next file reaches the same nodes after a rename and a create, which take about that long.

## Changes

120 mounts, 12 shards and 60 nodes at 300 files/s and 200 epochs a minute, in one capture of 3 s each.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A poll of the map gets each epoch as a partial response, and lasts its full time | Packets per client and epoch | 3.0 | 2.1 |
| | `WatchMap` requests at the shards, per file | 1.37 | 0.05 |
| `TCP_QUICKACK=0` before `connect` and on the listener | Packets until a new connection's first response, without it | 9 | 7 |
| The client proof leaves with the first request | The same | 7 | 5 |
| A reader counts a connection as open for 230 s, not 50. The idle timeout had been raised to 4 minutes without it | New connections | | Not measured: it needs hundreds of nodes and minutes |
| A journal checks its spares once per epoch, not per batch | Share of a shard's profile | 2.8% | Not profiled again |

By calculation, that is 2 to 3 packets of 49 at the design size, and 1.3 of a shard's 22. Overlapping journal batches adds 1 to both (`pipelined-journal.md`).

A poll sends partial responses only if its request asks for them, so release 0.2.0 works on either side. It ends after 16 KiB of them, which bounds what a paused client's connection holds.
Epochs arrive as early as before. The cost: the relay learns a client's epoch only with its next request. `epochfs client list` ends the polls and so gets it, but for a client that does not answer, it shows an epoch that is up to 20 s older.

## Many processes on one machine

500 mounts, 32 shards and 60 nodes at 1,000 files/s on tmpfs, at a38b1705. This is one run at a load average of 150, so only the counts are comparable with the 8.2 ms of `cpu-per-file.md`.

| Per file | CPU time (ms) | Context switches | The same cluster while idle (ms) |
| --- | --- | --- | --- |
| Mounts | 4.0 | 102 | 0.003 |
| Storage nodes | 2.6 | 24 | 0.19 |
| Shards | 2.0 | 22 | 0.16 |
| etcd and map servers | 0.15 | 5 | 0.15 |

**Idle timers are not the cause:** they are 0.5 of 8.8 ms. A file takes 90 packets here, because nothing is shared at 31 files/s per shard. Each mutation has a batch of its own, so journals send about 11 of the 17 appends.
The next largest are 2.0 feed reads, 1.3 deletions, 0.8 link probes and 0.65 forwarded renewals. All four together are a fifth of the servers' requests, so the target of 4 ms needs cheaper mounts and wake-ups.

| Not built | Why not |
| --- | --- |
| Feed reads every 50 ms instead of 20 | The feed's lag is at its limit of 100 ms at the design size |
| Deletions every second instead of every 100 ms | About 1% of the CPU time, and a write that follows a removal would find its space later |
| Fewer link probes | They time the detection of a server that some peers cannot reach |

## A second account, at 0.3.1

48 mounts, 4 shards and 36 nodes at 240 files/s and 200 epochs a minute, on disk, with an MTU of 60,000. The kernel had no netem, so the round trip was that of loopback,
and other work overloaded the machine. One capture of 10 s had 66.6 packets per file. The last column scales each cause to 20,000 files/s by calculation.

| Cause | Packets per file | At the design size |
| --- | --- | --- |
| Appends of file data and their responses | 13.8 | The same |
| Journal appends and their responses | 13.7 | 2.4, at 0.4 batches per file |
| Reads; further segments of large appends and reads | 2.4; 4.5 | The same |
| Bare acknowledgements of large messages | 2.4 | The same |
| Other bare acknowledgements of appends and reads | 3.0 | About 4: a slower file leaves more gaps of 40 ms |
| Name changes and queries, with their acknowledgements | 10.7 | The same |
| Of those, a rename or its response that missed the packet of the close | 1.2 | Unknown |
| Revocations and releases | 1.7 | 2 to 3 |
| Epochs, to clients and servers | 2.7 | 1.5 |
| Feed reads; deletions | 4.1; 2.5 | 0.5; 0.6 |
| New connections | 0.6 | 2 to 4 |
| Heartbeats, probes, standbys, map backups and the rest | 4.5 | About 1 |

**The target of 40 is out of TCP's reach.** The messages that the job needs, with their segments, are about 32 packets, and epochs within 250 ms and revocations add 4.
Linux acknowledges every second segment at once and any other after 40 ms, which adds about 8. The last response of a file has no later request to carry its acknowledgement.
Only a datagram transport would remove those. It needs its own congestion control, replay protection and firewall rules, and was not built.

### Concurrent files

A file that was created before the previous one's first write went to a random group. At 5 files/s and 20 ms for a create, that is a tenth of a mount's files, and more on an
overloaded host. Each needs up to three new connections, and its reader one more. Now four such files get a lasting group each, and all four change together, so
files that are written at once still lie on different groups. `placement_simulation` has three writers on each client in its case `concurrent`, and is deterministic:

| | Before | After |
| --- | --- | --- |
| One client's connections after 600 files | 115 | 16 |
| Create to close: p50, p99, longest (ms) | 12.3, 41.9, 52 | 12.1, 41.5, 49 |

Its other cases are unchanged. By calculation, that saves about one packet per file at the design size; it was not measured there.

| Not built | Why not |
| --- | --- |
| A close waits 20 ms for the rename, not 5 | A fifth to two fifths of the renames came later on this machine. But it saves at most one packet, and delays the feed's record of every other last close |
| Deletions 32 ms apart, not 8 | At the design size, a batch would be full first, which halves the interval again |
| Epochs that wait for another response | A client calls its relay's shard about once a second, and an epoch has 250 ms |
| No `TCP_QUICKACK` call after a recent read | It saves five cheap system calls per file, but costs a packet whenever the loop was late |
