# The loss of a host or a rack with the map leader

Each role failed over quickly by itself, but a host runs several. An independent test by a model measured 11 s for the
map leader with a metadata server, 22 to 28 s for two hosts, and no recovery at all for the first rack of an inventory.

## The waits were serial

`HostLossSimulationTest` runs the production etcd client against five simulated members, whose election takes 1 to 2 s.
Before the change, the 40 runs of two silent hosts stalled for 2.5 to 37.7 s, and 28 of them for over 5 s.

| Wait | Before | Now |
| --- | --- | --- |
| A silent etcd member | 1.5 s each, for the read and again for its confirmation | The request goes to further members after 0.3 s |
| The leader's record expires | 4 s from the read that saw it change | 1.5 s from the commit, if the leader answers no poll either |
| A heartbeat, or a new shard's first call, at a dead map server | 1.5 s each; 2 s and then 4 s | After 0.1 s the caller waits at the other map servers for their election |
| A server's long poll at the dead leader | Up to 4 s each | A request waits at every map server, and an election moves the poll |
| The new leader's grace period and the heartbeat timeout | 3 + 1.5 s | None for a server that answered no ping during the election |
| The successor has been heard for long enough | 1 s | None for a server that the leader inherited |
| No other map server confirms the silence | 20 s | Three other servers can confirm it |
| A client whose relay died asks another dead relay | Its next refresh | It goes on to the next, in another failure domain |

The changes were made together, so the table gives their timeouts and not separate measurements.

| Simulated, silent, longest stall | Runs | Before | First version | Final |
| --- | --- | --- | --- | --- |
| Any two hosts | 40 before, 400, 600 | 37.7 s | 5.5 s | 4.3 s |
| One domain of five | 10 before, 300 | 11.9 s | | 3.6 s |
| A second host 5 s after the first | 6 before, 180 | 37.0 s | Over 5 s | 4.2 s |

The first version passed the seeds that CI runs, and only 400 runs showed its tail. An election in etcd fails the reads at the three
members that run, and the client then waited for the two silent ones until its timeout. It now gives up once a majority has answered with an
error. Refused connections do not count, because a map server with two correct addresses must still lead.

What remains is etcd's election (1 to 2 s), the confirmation (0.6 s), the old shard's lease (1 s with the recovery), and up to 0.8 s in which a
writer abandons segments on the dead storage nodes.

## Real processes

`docs/guarantees.md` has the last 18 runs. The worst of 54 earlier ones at 100 files/s took 4.7 s, for a killed rack at a load average of 94; its
cause was not examined. At 556 files/s the shared machine managed a third of the rate before any fault, so those three runs measured only
its backlog (18 to 21 s), although their shards served again about 1.2 s after the election.

Some runs showed a stall of 0.2 s for a silent metadata server. The first guess, a fault during the job's setup, was wrong: they remained
once the test waited for the first files. A write to every shard does stall in those runs, so the job apparently did not use the lost shard.

## Options not taken

| Option | Why not |
| --- | --- |
| Replace a leader that answers no ping | Two map servers that cannot reach each other would replace one another without end. The record must be old too |
| Renew the record every 250 ms, to see its age sooner | Four times the syncs of an idle etcd. The record carries the term's age instead, which dates a commit that a delayed read reports |
| Apply the 1.5 s timeout without limit | Leaders that each stall under the load of their first seconds would never finish. A server uses it once a minute |
| A shorter election timeout in etcd | Not tried. A slow disk would cause elections |
| Trust the leader's network while most heartbeats are on time | With 40% packet loss, many are on time by chance. A ping by a third server is direct evidence |
| Skip the confirmation after an election | It saves 0.6 s, but a new leader with a faulty network would take healthy servers down |
| Followers that follow the whole map | They need only the metadata servers' addresses, which the poll of the leader returns |

Safety is unchanged: it rests on the guard of each transaction, and a hedged write is the same as a retried one. With map servers and etcd
members of 0.2.0 and of this release in one cluster, 20 pauses of the leader lost none of 467 changes and failed no shard over.

## The layout

`cluster init` gives each etcd member and map server to the host that ranks first by: its domain stays below a majority, it has the fewest
of that role, and its domain has the fewest. Plain round-robin over domains would put two members on the only host of a small rack while
other hosts are free.

Repairing an existing layout needed a stop of the whole cluster and new keys for every client, because etcd's certificate lists its hosts.
`replace-keys --etcd-only` avoids that. Storage nodes in exactly three domains are not reported: that is the documented minimum, and every
such cluster would have a permanent warning.
