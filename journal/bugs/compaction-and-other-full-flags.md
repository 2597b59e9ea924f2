# Compaction and the full flags of the other pools

Both bugs came with [compaction on full pools](../compaction-and-full-pools.md), and were in no release.

## Renames failed while only the data pool was full

**Found by** the long scenario `test_pool_fills_and_empties[node-128MiB-20]`, in 2 of 2 runs. A rename and a hole that
deleted nothing got `ENOSPC`, and the map log showed the `metadata` pool as full for 0.1 to 0.4 s.

**Cause.** Compaction wrote its copies in the repair class. On full nodes, they exceeded the limit of namespace growth
until the old segment was deleted.

**Fix.** Copies use the class of mapped pages, whose limit is half a reserve below that of namespace growth. They use the
repair class only 30 s after the shard's first attempt, if the data pool has been full all that time.

**Rejected.** Never using the repair class leaves a pool full for good if its sparse segments are large, or if its
namespace has grown since it filled. Leaving copies out of the node's flag is unsafe: a copy may free space on other
nodes than those that store it.

**Test.** `FullPoolCompactionTest.UsesTheRepairReserveOnlyIfThePoolStaysFull`. Its first version passed without the fix.
It now fills the nodes completely, and a paused reader delays the commit.

**Cost.** On full nodes, a segment with more live data than half a reserve (1.3 MiB at a quota of 64 MiB, 16 MiB at 4 GiB)
waits for the first retry after 30 s. That copy can still set the flag briefly. As before, a copy in progress takes space
from the reserve of mapped pages.

## A full feed pool stopped compaction

**Found by** an independent test of the compaction change, by a model. With both pools full, 32 files that were truncated
to one byte kept 64 MiB.

**Cause.** Each copy was admitted as a repeatable change, which a full `feed` or `metadata` pool refuses, although it adds
no feed record.

**Fix.** It has its own kind, `kReclamation`, to which only the journal limit applies. `kDataRemoval` would let failing
attempts use up the journal's reserve.

**Test.** `FullPoolCompactionTest.FreesGarbageWhileTheFeedPoolIsFull`. The case of a full `metadata` pool was not run.
