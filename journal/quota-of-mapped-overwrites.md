# An overwrite of a mapped file kept its reservation

**Found by** a model's reading of the [quota wait](long-quota-waits.md), and reproduced on real processes: after an `msync` of
600,000 bytes, another file's write got `EDQUOT` at 35% of the quota.

**Cause.** Each write of a page stream reserved its length, but its commit consumes only the holes that it fills. The rest stayed
reserved until the next renewal or the end of the page grant.

**Fix.** A writeback reserves at most the file's holes. **Test.** `test_writeback_without_holes_keeps_no_reservation`. **Cost.** None.

**Open.** A `write` call to a mapped file still keeps its length reserved. The client may already have loaded holes against that
reservation, so the shard cannot release it. No fix was built. The expected failure is `test_overwrites_of_mapped_files_cause_no_refusal`.
