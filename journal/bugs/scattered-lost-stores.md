# Scattered lost stores left old bytes, and made synced bytes unreadable

**Found by** independent tests of [the previous fix](old-bytes-after-a-failed-writeback.md), by models. After stores to every second page of 64 MiB on full nodes, another client read
old bytes without an error in about 50 of 64 pages. Later, every byte of those pages gave `EIO`.

**Causes.** Each failed writeback had its own report, with a journal commit, and the page grant ends after 8 s. A report covered whole pages, and beyond 4,096 ranges the shard joined all
of them into one. From reading, a full `metadata` or `feed` pool also refused the report like a create.

**Rule.** Before its grant ends, each lost byte is unreadable, and as few other bytes as possible.

**Fix.** `LossReporter` has one request in flight for each file, and the next takes every range that has waited. The kernel keeps up to 4,096 writebacks in flight, so a few requests suffice. Each writeback is
still answered only after its report. The mount first reads the stored content, and reports the bytes that differ. Beyond 4,096 ranges, it and the shard join those with the smallest gaps.

**A regression.** At first the shard admitted every report like a small removal. In an independent test, by a model, 300 files with 4,096 ranges each exhausted the journal's reserve, and reads and
`unlink` hung. A report is now admitted like any growth. Only if that is refused does it use the reserve, and the file's ranges are then joined to four.

| Rejected option | Why |
| --- | --- |
| Answer the writeback first, and report in the background | Every local read, write and sync would have to wait for that queue |
| Report everything after the first failure | It makes pages unreadable that have no store |
| Store the ranges in rows of their own | A new format, whose rows need space when there is none |

**Limits.** Stores less than 64 bytes apart share a range, and so do the closest ones beyond those counts. After 3 s of reading, whole pages are reported, so that the comparison never costs the report.
A shard of 0.3.0 ignores the new field `lost_bounds`, and marks everything from a request's first to its last range. `fsck --accept-loss` restores all of those bytes.

**Cost.** A failed writeback reads its range once. Successful ones do nothing more.

**Tests.** `ConcurrentFailedWritebacksShareReportsOfTheirChangedBytes`, `LostRangesTest`, `FreesGarbageWhileTheFeedPoolIsFull`,
`test_failed_writeback_keeps_unchanged_bytes_readable` and `test_scattered_lost_stores_give_no_old_bytes`.
