# Placement of replica groups

These choices come from reasoning and from simulator tests of their behavior; none was timed.

## Every set of three nodes in a small cluster

A writer must find a working group after two failures without waiting for an epoch. With six nodes,
20 groups per pool cover every case, and more would only be duplicates. The rule "no two active
groups have the same members" gives that, and a target per node takes over in larger clusters. At
600 nodes each node is in 96 ± 20 groups and the snapshot is below 600 KiB.

## Member states in the map

The disk check alone is not enough: a node that restarts empty, and restarts again before it has
caught up, passes the second check. The map therefore remembers for each member whether it is
trusted, restarted or incomplete. A group's version is the epoch of its latest change, so a segment
grant names the oldest epoch that can serve it and rarely makes a client wait.

## Rebalancing by bytes

Equal group counts do not help a new node in a small cluster: it gets its full count from new, empty
groups, and no data moves. Two balancers, by count and by bytes, would undo each other's moves. So
counts only decide which groups are created, and only a gap in utilization moves one. A move can
duplicate another group's members; the duplicate is retired and the missing set is created again.
A pool at its limit of groups [also moves by count](bounded-map.md).

## Reports by bytes written

To hold a 1 GiB quota within 5% at 200 MiB/s, the flag must be set within 250 ms. A heartbeat
interval that shrinks near the quota would keep 600 idle nodes busy whenever a pool is nearly full.
Instead the leader tells each node how many bytes it may write before it reports again: its share of
a quarter of the remaining space. In the simulator, the overshoot stays below 5% for quotas of both
1 GiB and 64 MiB.
