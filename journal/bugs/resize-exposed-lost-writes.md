# A resize made lost writes read as older bytes

**Found by** an independent test of the `accept-loss` fixes, by a model.

**Symptom.** After `truncate -s +4096` or `-s -1`, a lost write read as older bytes instead of `EIO`, and `fsck` omitted the file.

**Cause.** Every truncation cleared the file's unreadable ranges.

**Fix.** Only a truncation to 0 or to the current size clears them. Another one, or a punched hole, makes just the removed bytes readable.

**Test.** `test_resize_and_hole_keep_other_lost_bytes_unreadable`. **Cost.** None.

## A truncation to the current size

It was the operator's way to keep a file, but databases and `rsync --inplace` make the same call. It now clears nothing, and the operator
runs `fsck --accept-loss PATH`. The same test covers it.

## The limit of 256 ranges

A write that would have split a 257th range still gave `EIO`. The inode now stores an id that was allocated at the recovery, and an extent
of a segment with a higher id is readable, so writes need no ranges. Rows for the ranges would have needed their own deletion and paging.

**Test.** `AcceptedLossTest.ScatteredWritesMakeOnlyTheirOwnBytesReadable`.

**Cost.** Such a file is not compacted, because a copy would get a new segment. Holes still need ranges: at 4,096, a punch that splits
one fails with `ENOSPC`.
