# A returning node's deleted segments filled the pool's quota

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Files of 85 MiB were replaced while a node was down. After its start, the pool reported 105 MiB and writes gave `ENOSPC`
at a quota of 100 MiB. With a usage within 5% of the quota, the flag stayed.

**Cause.** A node is trusted before it has deleted its obsolete segments, and a group's usage was the mean of its trusted members.

**Fix.** It is their lower median. The minimum would follow the latest of three reports, which increases the overshoot of a quota.

**Limit.** Two members of a group that return together still raise its usage until one has deleted those segments.

**Test.** `UsageAfterOutageTest.ObsoleteSegmentsOfOneMemberAreNotCounted` fails without the fix. **Cost:** none measured.
