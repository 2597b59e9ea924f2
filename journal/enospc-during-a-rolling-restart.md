# A rolling restart gave `ENOSPC` beside one full node

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One of four nodes was full. Each restart of another failed writes of 100 bytes, with 672 MiB free.

**Cause.** The pool's full flag counted the space of only those nodes that are up.

**Fix.** For the data pool, a node with space counts until it is out or lost. The metadata pool is unchanged: its flag protects the
journal's reserve on the full nodes, which do receive its writes in such an outage.

**Test.** `UsageAfterOutageTest.SpaceOfADownNodeCountsUntilItIsOut` fails without the fix.

**Cost.** If that node stays down, writes wait for the repair delay before they fail.
