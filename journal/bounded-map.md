# The map grew with every repaired outage

**Found by** an independent test, by a model: 28 outages took the data groups of 24 nodes from 503 to 1,221.

**Cause.** A repair moves all groups off a node. On its return the node got new groups, and a group leaves the map only when it is
empty, which one old file prevents.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Merge groups | Every extent names its group, so a merge rewrites the metadata of all their files |
| Move the same groups back | Needs the history of each group, and does nothing for a node that replaces another |
| Stop creating groups at a limit | Below a utilization of 20%, rebalancing gives a returning node nothing, so it would stay idle |
| Always move groups to a new node | Copies data even while the map has room |
| **Create up to a limit, and then move by count** | The limit is 1.25 times the groups of a new cluster |

[Two balancers](group-placement.md) can undo each other. Here a move by count must also satisfy the rule of a move by bytes: it may not leave its destination
more utilized than its source. So no move raises the sum of squared utilizations, and one that leaves it equal lowers the imbalance of the counts.

Small clusters grew in another way: a repair turns groups into duplicates, which are retired, and the return created the missing sets again. A retired
group is now reactivated first, or moved to the node that lacks groups. That made the rule obsolete that stopped rebalancing once half of the groups were retired.

## Results

`MapGrowthByLevelTest` runs the placement logic for 365 days on 600 nodes in 20 racks. One node fails each day and a rack every 90 days, and no group ever becomes empty.

| | Start | Day 182 | Day 365 |
| --- | --- | --- | --- |
| Data groups | 13,179 | 16,000 | 16,000 |
| Snapshot | 340 KiB | | 422 KiB |
| Data groups without the limit | 13,179 | 21,102 | 29,055 |

At the end the nodes' utilization is 45% to 58%. The copies total 1.85 times the failed nodes' bytes; the repairs alone are 1, and without the limit they total 1.52.
On a real cluster of 24 nodes, the data groups stayed at 640 from the fourth outage to the 28th.

## What failed

The limit must yield when no group is writable, or when nodes join a full cluster. At first it yielded below one usable group for two eligible nodes.
Four nodes then grew to 383 metadata groups against a limit of 26: after each repair one active group was left, and no node could spare it. The threshold
is now lower for four nodes, and a move by count may take a retired group.

**Cost.** At the limit, a returning node's data is copied twice, and each group is unwritable during its move.

**Erasure coding.** Targets and the limit are counted in members and divided by the group's width in one place, and a move keeps the member's index.
