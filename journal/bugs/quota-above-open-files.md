# A new quota above another did not limit its open files

**Found by** an independent test of the core, by a model. Under a new outer limit of 100 MiB, an open file of the inner tree grew to 364 MiB,
and a write of one byte beside it got `EDQUOT` at 60 MiB.

**Cause.** `quota set` closed the streams of the new quota's family, but the inner quota joined that family only at the end of the count.
Its streams kept reservations that were sized for the inner limit.

**Fix.** The count links the quotas, resets the allowances and closes the family's streams before the quota becomes `active`.
A failover repeats that step.

**Test.** `test_new_outer_quota_limits_the_open_files_of_an_inner_one`. **Cost.** A nested `quota set` closes streams twice.
