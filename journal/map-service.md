# Map service: commits, fencing and distribution

Real-process figures are from a 32-core machine shared with other builds (load average about 50).

## Leader election without etcd leases

A lease alone does not stop a paused leader from committing, so each transaction needs a guard
anyway. The guard is the revision of one leader record, which each transaction rewrites with the
term's random id and a counter. The same record elects (a candidate swaps it), shows liveness (it
changes each second) and resolves a lost reply (after a failed retry, the record is either ours with
this counter, or we are deposed). That leaves three etcd calls: range, transaction and compaction.

Considered and not built: candidates that ping the leader instead, to keep an idle etcd from
syncing. With a partition between two map servers, they would depose each other without end.

All edits made during one write form the next batch. With five real etcd members, sequential epochs
took 4.8, 9.2 and 10.9 ms each (three runs of 3,000), and 4,000 concurrent registrations over one
connection took 68, 46 and 52 ms in all.

## One instance id per shard assignment

The first design fenced a shard by blocklisting its server's process. That cannot move a shard back
to a server that has returned: the temporary host has its own shard, which would be fenced too. A
cooperative handover would have been a second protocol beside failover. Instead each assignment has
its own writer instance, so a failover, a move and a stalled journal are the same map edit.

## No record per client

A registration stores only the id counter: every issued id that is not blocklisted counts as live.
The relays already see each client's long poll, so they answer `client list`, and the leader asks
them once a minute in order to blocklist clients that vanished. Listing the clients in heartbeats
would have made the leader's traffic grow with the client count.

## No hook before adopting an epoch

The follower was planned with an asynchronous hook in which a storage node drains forbidden appends.
It would have made every application of a delta asynchronous, for clients too. The storage node
keeps its own adopted epoch behind the follower's instead.

## Groups in columns

Each follower has its own map, at 40 bytes per group. Structural sharing was not built, because
clients that apply deltas separately soon copy most chunks.

The guess that parsing would be negligible was wrong. In the simulated start of 600 storage nodes
and 32 metadata servers, the profile showed 18% in the lookup of each member during validation, and
over 30% in the allocator, for one message with three repeated fields per group.

| Encoding | Time of that test |
| --- | --- |
| One message per group | 18.8 s, 19.7 s |
| Packed columns, each distinct node validated once, appends without a search | 2.8 s |

The three changes were made together and not timed separately.

## Detecting failures on a saturated machine

The detector counts its own ticks instead of reading a clock, so its timeouts stretch by the delay
that the leader itself suffers, with no threshold for what counts as a pause. A shard moves only to
a server that has been heard for a second. Otherwise, after the leader's own partition heals, the
first server to be heard would receive every shard.

## Answers of a replaced leader

At first each handler decided whether to commit before it answered. Six did so before an error, but the
refusals of `node remove`, `shard add` and a server's start did not, and neither did the space usage. One
simulation seed in 10,000 found it. The dispatcher now holds every reply until a batch that started after
the request has committed, and every permanent error until one that started after the handler has.
Heartbeats, map watches and two notifications opt out for their successes, which no later leader can
make false. A leader's lease would save that commit, but safety would then depend on clocks.
