# Completed overwrites caused EDQUOT at 62% of a quota

**Found by** an independent test of quotas, by a model, which overwrote 80 files and kept them open.

**Cause.** An overwrite keeps its reservation until its client commits it, up to 3 s later. The authority refused without waiting.

**Fix.** Unused reservations take at most 4% of a limit, so the rest belongs to writes. A request that would fit without that rest now
waits for their commits, for at most 5 s.

**Test.** `test_completed_overwrites_of_open_files_cause_no_refusal`.

**Cost.** Near a limit, overwrites proceed at the free quota per 3 s. A correct refusal can take 3 s, or 5 s beside a mapping
whose holes reserve over 4% of the limit.
