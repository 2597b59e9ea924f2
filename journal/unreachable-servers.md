# A server that sends heartbeats but accepts no connections

Found by a model's independent test of the operator's procedures.

## How it showed

With a firewall that drops incoming connections, or a mistyped `address`, a metadata server kept its
shard forever. Calls hung, a healthy client was evicted, and `status` was ok. A storage node stayed
trusted although nobody could read it. If the address refused connections, each `status` marked the
server down and its next heartbeat marked it up, so it took a shard again and again.

## Cause

A heartbeat alone meant alive. The leader pinged only servers whose heartbeats were late.

## Fix

The leader pings each server's address once per four heartbeats. The check fails if the connection is
refused, or if two pings of 2 s and another map server's ping between them get no answer. The server is
then down until a ping is answered, whatever its heartbeats say. If no address at all has answered for
10 s, the map servers' own network is more likely at fault, and the checks are ignored.

Until its first answer to a leader, a server gets no shard by a failover or by balancing, and
`status --wait` waits for it.

Test: `test_unreachable_servers.py`. Cost: a quarter more small requests for the leader than its heartbeats.

## A map server that cannot reach etcd

The same test read that such a server counted as healthy, since any reply passed the leader's probe. So
`status --wait` let an operator stop the only map server that could lead. A candidate now reports when it has
not read etcd for 15 s, and `status` shows `map_server_down`.

`test_files_survive_the_replacement_of_storage_nodes` once showed a fault of this fix. If a check followed a crash before the next
heartbeat was late, `status` said that the node sends heartbeats, and advised checking the firewall. That message now needs a heartbeat
after the failed check (`PlacementTest.StatusNeverSaysThatACrashedNodeSendsHeartbeats`).
