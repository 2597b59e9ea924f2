# Repair never ended although a spare node was up

**Found by** an independent test of erasure coding, by a model.

**Symptom.** One member was replaced during an outage, and a second was lost before it had caught up. The first returned as the only spare node, but the groups stayed degraded.

**Cause.** A replaced member stays a former member until all are trusted, and a former member could take no other index. Each waited for the other.

**Fix.** It may, while its successor is trusted and up. It then stops being a former member. Its replica counts as intact; in a coded group it rebuilds the new index's fragments.

**Test.** `FormerMemberOfAnotherIndexReplacesALostMember`. **Cost.** In a coded group, one spare copy of a fragment is given up before the repair ends.
