# Starting a cluster: addresses, process identity and etcd membership

These choices were made by reasoning about failure cases; only the chosen options were built.

## Addresses

Tests start many clusters at once, and kill nodes that must later return on the same port.

| Option | Problem |
| --- | --- |
| Bind port 0 and record the result | The ports are ephemeral, so any outgoing connection can take one while its node is down |
| Probe 127.0.0.1 from a random base port | Two clusters can probe the same port, and a stopped node's port looks free |
| A machine-wide file of reservations | Needs a shared directory and garbage collection |
| **A random address in 127.0.0.0/8 per cluster** | Two clusters collide with a probability of 1 in 16 million |

Probing remains, only to skip the ports of servers that listen on 0.0.0.0.

## Process identity

A pid file outlives its process, and `cluster down` must never signal a stranger. Comparing
`/proc/PID/cmdline` or the start time works, but needs parsing and leaves a race before `kill`. Instead,
the launcher's child takes a POSIX lock before `exec`, and `F_GETLK` names the holder. The lock
survives the second `exec` into etcd and ends with the process, zombie or not. Signals go through a
pidfd that is opened between two checks of the lock.

## An etcd member without data

An empty data directory means either the first start or a lost disk. Restarting a member with
`--initial-cluster-state=new` after a loss reuses its id: two such members and one that is behind
form a quorum that forgets committed map epochs.

| Option | Problem |
| --- | --- |
| A marker file in the cluster directory | A replaced machine receives a new copy of that directory, without the marker |
| An explicit `--bootstrap` flag | The first start differs from every later one, and a unit file keeps the flag for ever |
| Bootstrap one member and add the others | That member still has the ambiguity, and would start a second cluster on its own |
| **Ask the other members** | A member cannot start until a quorum is reachable, which is the intended behavior |

A waiting member answers on its peer address that it has no data, so a first start needs no stored
state. `src/cli/cluster/etcd_member.h` has the rules. In single runs on a loaded 32-core machine,
replacing two erased members at once took 0.34 s, and 0.80 s together with a restart of the other
three.

Not solved: a member that starts from an old copy of its data is indistinguishable from one that
was only down. Replacing every restarted member would cover that, but would turn each restart into
a lost replica, so that a restart during two real disk losses would lose data.

## Start time

In single runs on a 32-core machine that was saturated by other work, `cluster up` took 2.3 s with the
default sizes, and 6.0 s with 32 metadata servers and 600 storage nodes; `cluster down` took 0.6 s for
the latter. An idle, empty storage node had 5.9 MiB of anonymous memory and 6.4 threads on average.

## An etcd member with an old disk

Raft assumes that a member remembers its log and its vote. Nothing on an old copy of a disk shows
that it is old, and a boot counter kept in etcd would miss a copy made during the same boot. So a
member never trusts its data if it can avoid that: if a linearizable read succeeds without it, it
discards the data and joins under a new id, as an erased member does. The cost is one membership
change and one snapshot per restart. When a majority starts together, no quorum exists; see
[etcd-cold-start.md](etcd-cold-start.md).

The probe for a quorum was first a single read. A leader that restarted at once got "leader changed" from it, and
so kept its data. A test on two cores exposed that; the probe now repeats while a majority answers.
