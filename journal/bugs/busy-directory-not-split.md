# A busy partition could stay unsplit

**Found by** `DirectorySplitTest.LoadSplitsADirectoryOnlyAsFarAsThatHelps`, after an unrelated change had shifted the simulation's timing.

**Symptom.** One partition had twice the mean load for 6 s, and was not split.

**Cause.** A split needs two overloaded windows in a row. The task that compares them ended, and so forgot the first, unless a request
arrived during its own evaluation, which takes under a millisecond.

**Fix.** The task continues while any partition is overloaded. The test is unchanged. Of seeds 1 to 12, eleven give the 3 to 5 splits that it
expects of seed 1; seed 12 gives 7, the documented maximum. **Cost:** none.
