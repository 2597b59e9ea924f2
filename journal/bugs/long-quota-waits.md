# A refusal near a quota took minutes

**Found by** an independent test of the quota fixes, by a model. A sparse mapping reserved most of a quota, and another process wrote
once a second. A refused write then took 129 s, and a page fault over 189 s. Both took 5 to 10 s before f190f47.

**Cause.** A request that would fit after commits polled while they seemed to progress. A mapping's reservation is never committed, each
admitted write counted as progress, and the limit of 60 s applied to each request of a call. The same timers gave an early `EDQUOT`
after 60 s, and within 2 s of a refusal.

**Fix.** One rule replaces the four timers. Each shard knows the writes that it has admitted and that are not committed (`AdmittedWrites`).
Before a refusal, a round suspends the allowances, has the streams of those writes closed, and reads the usage. That result is final.
Page streams are left out, because their commits free nothing. The same wait runs once before the round, which delays all other
requests, so that a dead writer delays only the request that needs its quota.

**Rejected by reasoning.** Without the suspension, later overwrites take the freed quota, and the request starves or is refused early.
A request to commit that keeps the stream open can overtake the reply that admits the write.

**Test.** `test_quota_waits.py`; three of its five cases fail without the fix.

**Cost.** Near a limit, a request closes other writers' streams, and takes up to two more messages to each shard. A write that stalls
after the first wait delays the rounds of all quotas until its client's eviction, or for 60 s in an outage. It then counts as new data.
