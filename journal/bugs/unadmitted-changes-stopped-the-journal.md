# Closes and unlinks beside a snapshot stopped the journal of full nodes

**Found by** an independent test of the core, by a model.

**Symptom.** On full nodes, closing 30,000 written files, or removing 1,000 files with large extended attributes across shards or while
they were open, used up every reserve. Reads and `unlink` then hung, also after a restart.

**Cause.** Commits of writes, a participant's commit and the deletion of an orphan are never refused, and were never delayed either.
With undo rows, they wrote faster than checkpoints trimmed the journal.

**Fix.** A change that cannot be refused is still paced. While a node is full and the journal is at its limit, such commits, and
each transaction with an undo row, wait for the next checkpoint or compaction, as locks do. A participant admits a removal's undo
rows when it prepares, and an orphan stays until its undo rows fit.

**Tests.** `JournalPacingTest`.

**Cost.** On full nodes, those calls proceed at the rate of the checkpoints, and wait during an outage of the map service. So do
other clients' reads of the files whose commits wait.
