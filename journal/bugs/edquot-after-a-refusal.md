# A correct `EDQUOT` caused a later false one

**Found by** an independent test of the quota fixes, by a model. After a refusal, a write that fitted was refused beside an overwrite.

**Cause.** The shard remembered that its wait for commits had timed out at that amount of reserved bytes. A later overwrite of the
same size looked like no progress.

**Fix.** The shard forgets the timeout after 2 s without such a request. A repeated refusal can therefore take 5 s again.

**Test.** `test_quota_after_refusal.py` fails without the fix.

These timers were later [replaced](long-quota-waits.md).
