# A large overwrite locked its file 20 times longer on slow disks

**Found by** an independent test of [incremental commits](../incremental-commits.md), by a model. The regression was never released.

**Symptom.** With disks of 40 ms, a write over 300,000 extents took 38 to 58 s instead of the 1.8 s of release 0.3.0. Readers of the file and `snapshot create` waited as long.

**Cause.** Each page of 1,024 extents waited for its journal write before the next one began.

**Fix.** The journal is ordered, and a successor starts at the first extent, so no page needs that wait. Up to 8 pages now await the journal together. The write takes 8.5 s (one run, at a load average of 250).
The check for journal headroom sees only written pages. Sixteen pages with undo rows would be about 2 MiB, which is all of the headroom on small nodes. Larger pages would block the event loop for longer.

**Cost.** It is still slower than one transaction: one round of journal writes for each 8,192 extents.

**Test.** `SlowJournalTest.PagesOfAnOverwriteShareJournalWrites`.
