# Partial failures: hung disks, slow servers, packet loss and slow resolvers

The failure detector assumed that a process either works or is silent, and that silence is the fault
of the silent side. Figures are from a 32-core machine shared with builds, at a load average near 100.

## Hung and slow disks

A node whose disk calls all blocked kept sending heartbeats, and the health was `ok` after 90 s.
Heartbeats now carry the age of the oldest pending disk operation and the mean latency.

| 12 writers of 1 MB files, one of six disks hung for 90 s, one run each | p99 | Maximum | The node's memory |
| --- | --- | --- | --- |
| Before | 266 ms | 297 ms | 154 MiB |
| The node is down after 10 s | 85 ms | 616 ms | 53 MiB |

Not built: a periodic test write, which would also find the fault on an idle node but costs a sync per
node and second; and ending the process, which cannot exit while a thread is blocked in the kernel.

Slowness is relative to the median of the peers. A fixed threshold would name every hard disk, and
every server during an overload.

## A leader that loses packets

With 40% inbound loss on its host, the leader marked two healthy metadata servers down and committed
10 epochs in a minute.

| Option | Result |
| --- | --- |
| The leader distrusts itself when many heartbeats are late | Not built. An overloaded machine looks the same, and must cause no election |
| A follower takes over when it receives heartbeats that timed out at the leader | Not built. Those arrive after 1.5 s, and several are needed before the 3 s timeout |
| The other map servers must confirm a silence | Chosen. In three runs: no server marked down, no epoch, one change of leader |

The confirmation starts with the first late heartbeat, so it adds nothing to a real failover.

Resigning whenever another map server reaches a silent server would be wrong: a starting node answers
pings before its first heartbeat. So the leader's own ping, sent afterwards, must time out too.

## A leader that reaches etcd, but no other map server

An independent test, by a model, dropped the packets from the storage nodes and both other map servers to the leader. It kept
committing, so nobody replaced it, and no map server could tell it of its fault. After 26 s it marked every storage node down, and
writes stalled until the partition ended.

A storage node or metadata server that reaches the silent server now counts like a map server, if none of those answers. A leader that reaches
nobody outside its failure domain needs no witness. Counting every missing answer as a fault was rejected: after the loss of two hosts, the only
map server would resign if its other witnesses are of release 0.2.0. `IsolatedLeaderTest` covers the cases.

The leader also ignored those witnesses if its calls to the map servers failed at once, as with `EHOSTUNREACH`. A failover then took 6.6 s instead of 2.3 s.

## Servers that cannot connect to the leader

An independent test, by a model, dropped only the connections that servers open to the leader's port, as a stateful firewall does. The leader's own pings were
answered, so it saw no network fault. The simulator's one-way partitions always break both sides' connections, so they could not show this.

| Blocked towards the leader; one run each | Before | After |
| --- | --- | --- |
| All storage nodes | Health `ok` for 35 s. Then every node was down, and writes stalled until the rule was removed | The leader resigns. Longest call 0.4 s |
| All metadata servers | The same for 31 s. Then no shard had a server in the map, although they still served | The leader resigns |
| One metadata server, towards all map servers, whose shard must evict a dead client | That client's file was blocked for 30.1 s | 11.8 s |

Five seconds of answered pings without a heartbeat now count as a network fault, except before a starting server's first heartbeat.

A single server that the leader could not ping either kept its shards for 21.5 s, unnamed in `status`, and could evict nobody meanwhile. Another server's answered ping now counts like the
leader's own, so the same rule moves them after about 8 s. A tunnel for its heartbeats was not built: the leader also calls that server, for example to learn which clients are alive.

## A slow resolver

Each connection looked its host up on the disk threads, and discarded the result when the request
timed out. With lookups of 5 s and an etcd timeout of 1.5 s, no connection could succeed: 20 s after a
restart of etcd there was no leader. With shared lookups and the previous address as a fallback,
`status` answered after 0.5 s. A cache with a lifetime was not built. It would use an outdated address
while the resolver works, and a refused connection there marks a server down.

## Shard placement

The guess was that restarts leave shards unevenly spread. That could not be reproduced: the existing
rule restored the balance in ten simulated sequences of random restarts, and within 2 s of the last start
after a restart of 32 real servers under load. It is unchanged, and now has a test.

A slow server counts as having one more shard, so the same rule moves its shard without unbalancing the
counts. The measure is the delay of heartbeats, not of requests, which depends more on the shard's load
than on the machine. A shard that saturates any server would still move every 15 s; the limit of one
move in 10 minutes prevents that. Steal time that adds less than 20 ms to a heartbeat is not detected.

## A wrong MTU between servers

A successor whose path to the storage nodes dropped only large packets answered every probe, and its replay of the journal had no timeout. The shard stalled until an
operator stopped that server. All probes now have 9,000 bytes in each direction, which moves the shard after 10.7 s on real processes. A replay that reads nothing for 30 s
also moves it, for partitions that the probes' sample misses.

**A wrong guess.** The scenario of CPU saturation then failed twice, with a shard that moved because its server seemed unreachable. The first guess was that a starved server
needs too many turns of its event loop for a probe's handshake, so a slow link now keeps its connection. But the servers ran over 1,000 times a second. The cause was another
test in the same network namespace: its packet filter named a port but no host, and so dropped the larger probes of every concurrent cluster.
