# A busy partition could stay unsplit

**Found by** `DirectorySplitTest.LoadSplitsADirectoryOnlyAsFarAsThatHelps`, after an unrelated change had shifted the simulation's timing.

**Symptom.** One partition had twice the mean load for 6 s, and was not split.

**Cause.** A split needs two overloaded windows in a row. The task that compares them ended, and so forgot the first, unless a request
arrived during its own evaluation, which takes under a millisecond.

**Fix.** The task continues while any partition is overloaded. The test is unchanged. Of seeds 1 to 12, eleven give the 3 to 5 splits that it
expects of seed 1; seed 12 gives 7, the documented maximum. **Cost:** none.

## A partition could be split once too often

**Symptom.** The same test saw 6 splits on 2 of 30 seeds, and on 1 of 30 in an earlier build. Three splits balance its four shards.

**Cause.** A split requires a shard load of 1.3 times the mean, and that load was a moving average with a time constant of 0.5 s. One second after a split,
a shard with 507 requests/s still showed 564, at a mean of 424. Its needless split overloaded the receiver, which then split too.

**Fix.** The shard's request rate in the last window must exceed the limit as well. It is lower than the moving average only while the load falls,
so the first split of a burst is not delayed. Seeds 1 to 100 now all give 3 splits. The test's assertions are unchanged, and it now uses `EPOCHFS_SEED`.
