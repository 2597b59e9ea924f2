# `fsck --accept-loss` succeeded for a file that stayed unreadable

**Found by** an independent test of the storage fixes, by a model.

**Symptom.** A file had lost a committed record. The command exited with 0 and no output, but reads still gave `EIO`.

**Cause.** It clears only the ranges that an uncommitted write may have changed, and did not check the extents.

**Fix.** It then reads every extent, and fails with the first unreadable range. Zeros in place of those bytes would be a wrong answer.

**Test.** `test_accepting_a_file_with_a_lost_record_fails`. **Cost.** One read of the file.
