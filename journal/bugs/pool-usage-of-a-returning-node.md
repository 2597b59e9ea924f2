# A returning node's deleted segments filled the pool's quota

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Files of 85 MiB were replaced while a node was down. After its start, the pool reported 105 MiB and writes gave `ENOSPC`
at a quota of 100 MiB. With a usage within 5% of the quota, the flag stayed.

**Cause.** A node is trusted before it has deleted its obsolete segments, and a group's usage was the mean of its trusted members.

**Fix.** It is their lower median. The minimum would follow the latest of three reports, which increases the overshoot of a quota.

**Test.** `UsageAfterOutageTest.ObsoleteSegmentsOfOneMemberAreNotCounted` fails without the fix. **Cost:** none measured.

## Two members that return together

They were the median. So from the outage of a member until the two smallest replicas have the same size, a group's usage is the minimum.
`ObsoleteSegmentsOfTwoReturningMembersAreNotCounted` fails without that. A leader that is elected after the return does not know of the
outage, and uses the median until one of the two has deleted those segments.
