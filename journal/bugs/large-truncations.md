# A truncation was one transaction of any size

**Found by** an independent test of storage, by a model.

**Symptom.** Truncating a file of a million extents to one byte blocked its shard for 0.9 s, and wrote about 30 MiB to the
journal without a chance for a checkpoint. Both grow with the extent count, whatever the lease and the journal's reserve are.

**Cause.** Only a truncation to 0 deferred its work. Any other, and a hole, deleted every extent row at once.

**Fix.** From 1,024 extents on, the request first counts their bytes page by page, without a change. One transaction then
applies the size, the usage and the feed record, and hides the rows as the file's `removed_range`. A background task deletes
them in pages, and waits for checkpoints as other removals do. So does the deletion of a whole file's extents now.

**Rejected.** Truncating in visible steps is not atomic in a crash. Copying the kept rows to a new partition needs space
on a full cluster, and time in proportion to the file.

**Test.** `ExtentModelTest.RemovalOfManyExtentsIsAtomicAndUsesBoundedTransactions`.

**Cost.** Shard data has format 4, because an older server would read the hidden rows. The commit of a write into the hidden
range waits until those rows are deleted, as does a second large removal. A write over many extents has [its own fix](overwrite-caused-endless-failovers.md).
