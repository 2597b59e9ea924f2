# Shard health: servers that send heartbeats but do not serve

A metadata server lost its shards only if it was silent or its journal stalled. A hung disk stopped the
checkpoint and so all changes, with the health `ok`. A server that only clients could not reach evicted
them, and two servers that could not reach each other blocked their renames. Each lasted until an
operator acted. A stalled shard always went to its standby, so it alternated between two faulty servers.

## Options

| Option | Result |
| --- | --- |
| A detector for each symptom | Not built. Each needs its own defence against flapping and against a common cause, and two of them can undo each other's moves |
| Relay the traffic of a bad link through a third server | Not built for servers: it does nothing for disks or packet loss. [Clients use it](#one-client-host) |
| Clients report to the map leader | Not built: 4,000 requests a second during the fault |
| The kernel's retransmission counters as evidence of loss | Not built. They count only one direction, and the simulator has none |
| Clients report through another metadata server, servers probe each other, and one function judges | Chosen |

A report through another server also proves that the client's own network works. That server measures the silence
between the reports. With the client's own figure, clients that return from a partition would accuse whichever
server they happen to reach last.

A bad link has two ends, and nothing tells which is broken. It is enough that one has no shards, so the rule blames a
greedy vertex cover of the bad links. A lone reporter can only put itself into that cover.

A late probe looks the same under packet loss and without CPU time. So both ends state when their event loop
was last delayed, and a probe that overlaps such a delay is not late.

## Longest stalls

The target is 15 s. The real runs are one each of `test_servers_that_do_not_serve.py`, on a shared machine at a load
average of 39 to 62. The simulated ones are the worst of 12 seeds of `ServingTest`.

| Fault | Real | Simulated |
| --- | --- | --- |
| Hung disk of the active server, which moves before its journal is at the limit | 0.3 s | 0.3 s |
| Hung disk of the standby, and the active server killed | 11.3 s | 12.0 s |
| Only clients cannot reach the server | 5.9 s | 7.1 s |
| Two servers cannot reach each other | 6.5 s | 6.7 s |
| 20% packet loss: outbound in the real run, both ways in the simulation | 1.1 s | 5.4 s |
| The active server and the standby reach no storage node | 10.4 s | 10.4 s |

The disk's limit sets the worst case: up to 1 s until the next probe, 8 s, 2 s of confirmation, and the takeover.
A shorter one would move shards off disks that are only busy.

## Wrong guesses

- **A failover within 9 s prevents every eviction.** Of three idle clients that lost one server, only one polled it;
  the others renewed their leases there through other shards and noticed nothing. The lone reporter was evicted
  after 12 s. A client now moves its polls away from a silent server, which then gets forwarded renewals.
- **A new leader needs no state, because the evidence is repeated every 250 ms.** The accused server can be the first
  to send a heartbeat. It then got a role back, in 3 of 6 seeds. Optional moves now wait for a heartbeat from every server.
- **A server that is down needs no findings.** Packet loss marks it down for under a second now and then. Its problem
  then needed a new confirmation, and `status` did not name the cause for 2 s.
- **Standbys were always in another failure domain if possible.** Not while an added server loaded a shard from its own
  domain, although a shard of another domain would have balanced the load too.
- **One storage node that answers shows that a server reaches storage.** With four of six nodes blocked, the shard left after 10 s
  for its stalled journal. The server then had no symptom, and got the shard back after 2 minutes. That takeover stalled for 30 s in
  one of three seeds, and until the fault ended in the others, because reading the journal has no limit. The probe now needs
  answers from enough failure domains, and the longest stall is 11 s. A limit on that read was not built: a shard with an unavailable
  group would then go from server to server, and restart its restore each time.
- **A probe that gets through shows that calls do.** With packets over 1,500 bytes dropped at one server's port, a call waited for the whole
  fault, and the health was mostly `ok`. A client's probe now fills a jumbo frame. Those between servers stay small, since they are
  periodic, and the limits for packet loss are calibrated for single packets.

## One client host

One client host cannot move a shard, even if it is right: the rule cannot tell it from a host with a broken route. Its calls waited without a limit.

| Option | Result |
| --- | --- |
| Move the shard after a longer silence | Not built. One host with a broken firewall would move every shard in turn |
| Another server repeats the request under the client's identity | Not built. Revoked keys and the roles of methods would be checked in a second place |
| A tunnel of bytes, in three calls to another metadata server | Chosen. The handshake runs inside it, so no method changes |

The client switches only after a probe has passed through the tunnel, so an overloaded or dead server causes no reconnections. On real processes the call took 3.8 s.
Clients that all lose a server also relay until the shard has moved, which shortened that stall from 5.9 to 4.7 s.

## Packet loss towards one kind of peer

Only the links between metadata servers were measured. The storage probe waits for the fastest four of six nodes, which hides 20% loss, and a storage node did not say whether
its own event loop was delayed. Nodes now answer the same probe as servers, and a server reports the median of five links, so that a lossy rack accuses no server.

A client compares the suspect link with its link to another server. **The first trigger was too rare:** two silence checks in 30 s, each after a call of 0.5 to 1 s. With 20% of the requests
lost, few calls take that long, and the scenario on real processes took 302 s instead of 54 s. With three calls of 190 ms as the trigger, the shard moved after 9.2 s. The calls must not overlap,
or every failover would make each client measure the successor.

## Probes that overloaded a slow server

With 4,000 mounts, the shard of the main job's top directory got 5,500 to 6,300 `ProbeLink` requests a second. With 1,500 to 2,400 `ConfirmWriter`
requests, they were 60% of its requests for 40 s, and its journal batches took 200 to 600 ms. Each client limited its own probes, but a slow server is slow for all clients at once.

**The silence checks were the suspect, but sent only a sixth of the probes** in the simulation, and nearly all of the bytes. The rest were measurements of packet loss: 16 probes on a new connection.

| Change | Probes of one client in 40 s | Bytes |
| --- | --- | --- |
| Before | 96 | 151,000 |
| The server admits 8 loss measurements a second | Loss probes: 80 to 2.1, and fewer with more clients | |
| The first silence probe is small, and repeated checks are 3 to 4 s apart | Silence probes: 16 to 11.2 | |
| Both | 13.3 | 1,300 |
| Each wake-up of the server delayed by 0.3 s: before; after | 94; 15.5 | 151,000; 1,500 |
| By 1.2 s, where the timeout follows the last round trip: before; after | 47; 13.3 | 159,000; 10,300 |

These are from `SlowServerTest`, with 300 clients. A small probe still finds a wrong MTU, because TCP queues it behind the late call's dropped packet, and the retries are large.

The total does not fall as the server gets slower, and the silence probes barely do (11.2 to 10.7). A longer pause or timeout would delay the detection of a server
that is first slow and then unreachable: they already add up to 4 s to it, and a lease has 12 s. So 4,000 clients can still send about 1,100 small probes a second.
Skipping the probe after any answer to a later call would remove most of those, and is not built.

`ConfirmWriter` is unchanged. A session has at most two in flight, on its shared connection, and needs them to use its cache.

## A successor that cannot read its journal

The 20 s that a recovery gets keep a shard with an unavailable group from going from server to server. They now apply only if the successor reaches every group that the map shows as
readable. It pings all nodes for that, but only in a takeover of over 3 s. `ShardLeavesASuccessorThatCannotReadItsJournal` has a limit of 15 s instead of 40 s.

## Faults that `status` did not name

The test below found three. None stalls a call for long, so none moves a shard.

| Fault | Option | Result |
| --- | --- | --- |
| Outages of 3 s that recur | Lower limits | Not built. Each single hiccup would change the health |
| | A detector of flapping for each symptom | Not built |
| | One `SymptomTracker` for each symptom, which names the third episode and stays between episodes | Chosen. It also keeps a reporter that comes and goes from making the health alternate |
| A storage node that only clients cannot reach | A probe after each hedged request | Not built. Hedges are commonest in an overload |
| | A probe after two late requests without a response in between, reported like a metadata server | Chosen. It never marks the node down |
| A metadata server's slow disk | The storage nodes' rule, with a floor of 50 ms instead of 10 ms | Chosen. Compactions load only an active server's disk |

Episodes must be at most 20 s apart, because the health stays `warning` that long after the last one, and `status --wait` waits for it. Packet loss has no episodes: its samples last 10 s, and both times together exceeded a test's limit for the recovery.

**The first version saw only the first outage.** A client triples its probe's timeout after a slow answer, to spare a slow server, and a probe that had waited through an outage counted as one.
The duration of the last answered call now limits that timeout.

Consumers and commands got the clients' reporter and relay through `CallShard`. **That let one host move a shard:** if all file system clients have one host, any two reporters count, and the hosts of
consumers were not counted. Each reporter's host now is. `snapshot create` at first still took 94 s, because a call counted as late only after the time for which the server may hold it.

## An independent test

By a model, on real processes at a load average of 80 to 120, with the main job at 100 files/s and a writer on each shard. Each fault was held once, for 24 to 60 s.
No call failed, and no shard moved back and forth.

| Fault | Longest call (s); the target is 15 | Named in `status` |
| --- | --- | --- |
| One client cannot reach two metadata servers; its relay is paused | 4.0; 7.0 | Yes |
| Six times, its relay is killed, paused or cut off, under the promise checker | 9.7 | Not read |
| Peers cannot connect to the active server; its responses are dropped | 6.4; 5.9 | Yes |
| It reaches three of six storage nodes | 0.3 | Yes |
| It is paused while the leader cannot reach etcd | 5.7 | Yes |
| One storage disk hung and one slow | 0.8 | Yes |
| 40% loss from one client; 5% everywhere | 1.1; 1.3 | Yes |
| 20% loss from two storage nodes | 0.5 | One of them |
| Each call to the active server's disk takes 3 s | 0.8 | No |
| Clients cannot reach two storage nodes | 0.7 | No |
| Clients cannot reach the active server for 3 s of every 4 | 4.4 | No |
| Servers cannot connect to the map leader | **Unlimited**; see `partial-failures.md` for the fix | Only as servers that are down |

No loss or wrong answer was found in the failover:

- **Overlapping batches.** Proxies delayed the journal by 2 to 8 ms, and withheld batches or their acknowledgements until after a takeover. The old server was killed,
  paused, or cut off from the map while clients and storage still reached it. The checker found no violation in 171,000 calls through 58 faults. Eight crashes were at the moment of an overlap.
- **Cached files.** A mount was paused or cut off through one or two failovers, and read each file once another mount's write to it had returned. **The first version was blind:**
  a build that ignored the declared ranges passed too, because `read` asks the mount. With `sendfile`, that build gave 8 stale results of 14, and the real one none in seven rounds.
  A file that a mount has open without a read grant was not isolated in that way.
- **Eviction and key revocation,** also through a relay, while the map changed several times a second: in eight cases, no write to an open file was accepted afterwards.
- **The link count of a split directory** was right in 4,017 calls beside renames and ten failovers.

### A second test

By another model, on real processes at commit 92dab15d and a load average of 40 to 300. Each case ran once. The five runs under the promise checker had 299,000 calls and no violation, and no stall needed an operator.

| Fault | Result |
| --- | --- |
| Ten rounds of at least 22 s, each with a one-way partition, a disk that takes 0.2 or 1 s, and 10 to 30% loss from one server | Longest call 11.7 s, when an active server reached two of six storage nodes. No eviction |
| The leader is cut off from a metadata server; from a storage node, for 32 s | Named after 5 to 6 s, down after 9 to 11 s, and stable until the repair |
| That cut recurs four times, for 9 s of every 12 | The shard returned once, and then stayed away |
| The leader loses one metadata server after another | It moved the shards of two, and resigned at the third. Longest call 0.8 s |
| A consumer's relay is killed, paused and cut off | Its 83,577 records equal those of a direct consumer |
| A relayed consumer's key is revoked | It exits, without the record of a file that was created 1 s later |
| Two of four metadata servers and three storage nodes run 0.2.0, and one mount cannot reach a server | Longest call 11.0 s. The mount drew its relay at random with repetition, and servers of 0.2.0 refuse. It now tries each once; that was not measured |
| Twelve silent failovers of a shard, each 0.05 or 0.55 s after the last takeover | None of 8 idle mounts with a lock and a stream was evicted |
| Such mounts are paused or cut off for 5 to 9.5 s, and in most runs their server fails near the end of that | None of 14 was evicted, in eight runs with five timings |

`status` named every slow disk, and every partition that delayed a call. It never named packet loss from a storage node or a map server, and showed `server_slow` in three of those ten rounds.

Two results were not caused by the system:

- **A server that was cut off came up again every 8 s.** `drop_packets` matches the group id of a socket, which a closed socket lacks, so its queued heartbeats were still retransmitted.
  With a connection mark in the rule, the server stayed down. The two rows about the leader's repeated cuts used the unmarked rule, as the repository's scenarios still do.
- **A killed storage node seemed to stall the main job for 47 s** at a load average over 250, and for 1 to 5 s at 110 to 140. At 43 to 78, alternating runs had longest samples of
  276, 236 and 155 ms with the kill, and 326, 139 and 217 ms without it.
