# Completed overwrites caused EDQUOT at 62% of a quota

**Found by** an independent test of quotas, by a model, which overwrote 80 files and kept them open.

**Cause.** An overwrite keeps its reservation until its client commits it, up to 3 s later. The authority refused without waiting.

**Fix.** Unused reservations take at most 4% of a limit, so the rest belongs to writes. A request that would fit without that rest now
waits for their commits, for at most 5 s.

**Test.** `test_completed_overwrites_of_open_files_cause_no_refusal`.

**Cost.** Near a limit, overwrites proceed at the free quota per 3 s. A correct refusal can take 3 s, or 5 s beside a mapping
whose holes reserve over 4% of the limit.

**Concurrent overwrites.** An independent test of this fix, by a model, got `EDQUOT` with 32 threads: the 5 s ignored progress, and a
timeout disabled all later waits at the same `reserved_bytes`. The 5 s now restart when that value changes or the shard admits bytes.
A request gives up after 60 s in any case, so overwrites that need more than 20 commit intervals can still be refused.
The test is `test_concurrent_overwrites_wait_for_several_commit_intervals`.
Beside such a mapping, other writers restart the 5 s too, so a correct refusal, and another client's read of that file, can take 60 s.

These timers were later [replaced](long-quota-waits.md).
