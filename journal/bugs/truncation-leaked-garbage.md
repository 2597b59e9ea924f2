# A truncation before a last write leaked the old bytes

**Found by** an independent test of the core, by a model: 12 files of 5 bytes held 50 MiB, even on a full pool.

**Cause.** A truncation to 0 hands a file's extent rows to the deletion queue. If the file was written and closed before the queue ran,
its last segment still counted as fully referenced. The queue then removed the references without telling the inode.

**Fix.** The queue adds the garbage of the remaining segments to the inode, and schedules its compaction. For existing leaks, the scan
of a full pool recounts the garbage of each file whose extents are in its inode. A file with 16 or more extents keeps the truncated part of its
first segments until it is compacted for another reason, or rewritten.

**Tests.** `FullPoolCompactionTest.FreesGarbageOfATruncationBeforeALastWrite`, and for the recount
`test_full_pool_frees_garbage_that_an_earlier_release_did_not_count`. **Cost.** That scan also reads those files' segment rows.
