# Small truncations beside a stopped consumer stopped a shard

**Found by** a model's reading during an independent test of the core, and then reproduced in the simulator.

**Symptom.** On full nodes of 16 MiB with a stopped consumer, the shard stopped after about 160,000 truncations by one byte (3 of 3 seeds).

**Cause.** Every change that deleted data was exempt from the feed limit, as if it freed more than its record takes. The records that the
archive refused grew the checkpoint until it did not fit, and then used up the journal's reserve.

**Fix.** A truncation or hole is exempt only if it deletes at least 4 KiB, or at least half of the file's allocated bytes.
Smaller ones wait at the feed limit, and get `ENOSPC` if storage refuses the archive. A full flag or a pool's quota still refuses none.

Rejected: exempting only the halving. That also refuses ordinary truncations, which free much more than their records take.

**Test.** `StoppedConsumerTest.SmallTruncationsDoNotExhaustTheReserve`.

**Cost.** That `ENOSPC` is a new exception to "truncating works on a full pool". Finite space and a feed that drops no record require one.

## A budget

A model's review found that exception wider than finite space requires: once other records had reached the feed limit, the first small
truncation failed. They may now add records of the feed limit's size above it. `ShardCounters` counts those, so other removals do not spend
the budget and a failover does not renew it. The refusal after that remains, because each truncation needs its own `setattr` record.

The test is `SmallTruncationsHaveADurableBudgetAboveTheFeedLimit`: 1,182 truncations by one byte succeed, and none without the budget.
The cost is up to twice the unarchived records.

Halving tiny files repeatedly can add more bytes of records than it frees, but did not stop the shard. Six simulated nodes of 16 MiB were
filled with files of 16, 128, 512 or 2,048 bytes, and each file was halved down to one byte beside a stopped consumer (80,000 to 181,000
truncations, one seed each). A restart and the removal of every file then succeeded. At about a minute each, these runs are not in the suite.
