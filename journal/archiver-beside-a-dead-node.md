# A dead node beside full ones stalls the feed archiver (open)

**Found by** an independent test of the fixes for full nodes, by a model, in 4 of 4 clusters.

**Symptom.** A feed backlog fills the nodes, the metadata servers restart, and a storage node dies. Small truncations then wait instead of giving
`ENOSPC`: 60 s with one dead node, and with two for 160 s, until `feed deregister`. No data is lost.

**Cause, from metrics and reading.** The archiver's stream resends to the dead node's group, because every other group has a node that refused.
The attempt never ends, so the archive does not count as refused.

No fix was tried. The expected failure is the long scenario in `test_known_issues_archiver.py`.
