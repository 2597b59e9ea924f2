# A failover during `quota set` let a tree exceed its limit

**Found by** an independent test of the operator's commands, by a model.

**Symptom.** Shard 0's server was killed during the journal write that activates a quota. `quota set` succeeded, and another shard admitted 1 MiB beyond the limit.

**Cause.** The authority stored the change and then divided new allowances. Its successor did not know that the shards still had those from before the count. A lowered
limit and a newly nested quota had the same order.

**Rule.** No allowance outlives the stored change that outdates it.

**Fix.** All three changes first take the allowances from every shard. After a failover, a shard then asks for a new one. Taking all allowances at each start of the
authority was rejected: with a second shard down, every write under a quota would wait.

**Cost.** One more call to each shard per change of a quota.

**Tests.** `NoAllowanceOutlivesAFailoverAtTheEndOfTheCount` and `NoAllowanceOutlivesAnInterruptedReduction`.
