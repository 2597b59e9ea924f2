# An overwrite of a mapped file kept its reservation

**Found by** a model's reading of the [quota wait](long-quota-waits.md), and reproduced on real processes: after an `msync` of
600,000 bytes, another file's write got `EDQUOT` at 35% of the quota.

**Cause.** Each write of a page stream reserved its length, but its commit consumes only the holes that it fills. The rest stayed
reserved until the next renewal or the end of the page grant.

**Fix.** A writeback reserves at most the file's holes. **Test.** `test_writeback_without_holes_keeps_no_reservation`. **Cost.** None.

**A `write` call did the same.** The client may already have loaded holes against a reservation, so the shard cannot release it. Such a write therefore no longer reserves
the data that it overwrites: it subtracts the extents that the client has cached, and reserves at most the file's holes. In a sparse file, a range whose extents are not cached counts as a
hole, as a loaded page does. `test_overwrites_of_mapped_files_cause_no_refusal` failed before. It costs one lookup in the cached extents.
