# An outer quota admitted too much while an inner tree was counted

**Found by** an independent test of the core, by a model: 4,057 files under a limit of 4,049.

**Cause.** A shard's allowance bounds its usage of one quota id. The count moved usage to the inner id, so the shard took it as free,
although the outer quota still included it. Removing an inner quota did the same to the inner id.

**Fix.** Each move lowers the old id's allowance, also one that a round is still computing from the usage before the move.

**Test.** `test_outer_quota_holds_while_an_inner_tree_is_counted`. **Cost.** None.
