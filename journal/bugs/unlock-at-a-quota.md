# At a quota, an unlock caused SIGBUS on allocated pages

**Found by** an independent test of the writeback before an unlock, by a model. It is a regression of that change.

**Symptom.** A process stored to 64 KiB of allocated, loaded pages of a sparse file under `flock`, while another mount kept the tree at its quota.
It got `SIGBUS` after 11 to 14 unlocks, in 6 of 6 runs.

**Cause.** A writeback charged its whole length to the reservation, up to the size of all holes in the file. A failed renewal ended the page grant,
and the next store got no new one.

**Fix.** A writeback charges only the holes in its range, as a `write` under a page grant and the shard's commit already did.
A range whose extents are not cached still counts as a hole, so every filled byte is charged as before.

**Test.** `test_unlock_keeps_allocated_pages_usable_at_a_quota` failed before.

**Cost.** One lookup in the cached extents per writeback under a quota.
