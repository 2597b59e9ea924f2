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

**Limit.** Halving many tiny files repeatedly can still add more bytes of records than it frees. That was not tested.
