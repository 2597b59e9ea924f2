# A rolling restart gave `ENOSPC` beside one full node

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One of four nodes was full. Each restart of another failed writes of 100 bytes, with 672 MiB free.

**Cause.** The pool's full flag counted the space of only those nodes that are up.

**Fix.** For the data pool, a node with space counts until it is out or lost. The metadata pool is unchanged: its flag protects the
journal's reserve on the full nodes, which do receive its writes in such an outage.

**Test.** `UsageAfterOutageTest.SpaceOfADownNodeCountsForTheTimeOfARestart` fails without the fix.

**Cost.** If that node stays down, writes waited for the repair delay before they failed. That wait is now [limited](../bounded-wait-for-space.md).

## The writer had its own rule

A flaky test of [waiting writes](read-behind-a-waiting-write.md), by a model, showed that the write which filled a node during such an outage
still failed. A writer that a node has refused decides before the full flag arrives, and it counted only the nodes that are up. It now shares
`HasFileDataSpace` with the flag. `test_write_that_fills_a_node_waits_for_a_down_node` failed in 3 of 3 runs before.
