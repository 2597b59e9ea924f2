# A resize made lost writes read as older bytes

**Found by** an independent test of the `accept-loss` fixes, by a model.

**Symptom.** After `truncate -s +4096` or `-s -1`, a lost write read as older bytes instead of `EIO`, and `fsck` omitted the file.

**Cause.** Every truncation cleared the file's unreadable ranges.

**Fix.** Only a truncation to 0 or to the current size clears them. Another one, or a punched hole, makes just the removed bytes readable.

**Test.** `test_resize_and_hole_keep_other_lost_bytes_unreadable`. **Cost.** None.

**Open.** The inode stores at most 256 ranges, so a write that would split one more still gives `EIO`
(`test_many_separate_writes_replace_lost_bytes`, an expected failure). A fix needs rows for the ranges, and was not attempted.
