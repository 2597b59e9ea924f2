# A busy partition could stay unsplit

**Found by** `DirectorySplitTest.LoadSplitsADirectoryOnlyAsFarAsThatHelps`, after an unrelated change had shifted the simulation's timing.

**Symptom.** One partition had twice the mean load for 6 s, and was not split.

**Cause.** A split needs two overloaded windows in a row. The task that compares them ended, and so forgot the first, unless a request
arrived during its own evaluation, which takes under a millisecond.

**Fix.** The task continues while any partition is overloaded. The test is unchanged, and passes with seeds 1 to 12. **Cost:** none.
