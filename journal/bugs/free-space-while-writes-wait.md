# `statfs` gave no free space while writes only waited

**Found by** a model, in a check whose record is only the README's entry.

**Symptom.** With fewer than three writable failure domains, as during a restart beside a full node, `df` showed a full file system.
The pool was not full, and writes waited and then succeeded.

**Cause.** Free space counted only the nodes that are up, and each byte needs three domains.

**Fix.** In that state, the nodes that are down count with their last report, unless they are full, lost or draining. A node that is out
has no report and counts like the fullest domain that is up. File compaction takes its budget from this figure, so it now checks
for a writable group itself.

**Test.** `UsageAfterOutageTest.SpaceIsAvailableWhileWritesWaitForDownNodes` fails without the fix. **Cost:** none.
