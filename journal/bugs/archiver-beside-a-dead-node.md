# A dead node beside full ones stalls the feed archiver

**Found by** an independent test of the fixes for full nodes, by a model, in 4 of 4 clusters.

**Symptom.** A feed backlog fills the nodes, the metadata servers restart, and a storage node dies. Small truncations then wait instead of giving
`ENOSPC`: 60 s with one dead node, and with two for 160 s, until `feed deregister`. No data is lost.

**Cause, from metrics and reading.** The archiver's stream resends to the dead node's group, because every other group has a node that refused.
The attempt never ends, so the archive does not count as refused.

**Fix.** A writer abandons a stalled segment with a node that is down once any node has refused the write, or the map shows its pool as full. Its
request for the next segment then decides between waiting and `kNoSpace`, as it does without a dead node. A segment that is only slow is kept,
because abandoning it would duplicate its records on nodes that are short of space.

**Tests.** `FullNodesWriterTest`, and the long scenario in `test_feed_backlog_beside_dead_nodes.py`, in which 0.2.0 left 4 calls pending after 25 s. They now end in 1.1 to 1.5 s.
