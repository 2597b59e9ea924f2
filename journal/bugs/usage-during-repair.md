# Repair changed a pool's usage

**Found by** an independent test of the core, by a model.

**Symptom.** With 385 MiB of files in a quota of 400 MiB, `node drain` made the pool full, and the hysteresis kept it so.
While replaced disks were refilled, the same pool accepted 427 MiB.

**Cause.** The usage was the sum of all nodes' bytes divided by three. A replaced member keeps a fourth copy, a returning
node has obsolete groups, and a new member has only a part.

**Fix.** Nodes report each group's bytes. A group counts with the mean of its trusted members that are up, or without
one, with its largest copy.

**Rejected.** Letting each node weight its own bytes: nodes see a change of membership at different times, so the sum
would still jump. The maximum over all members: a node that is down would hide deletions.

**Test.** `test_repair_does_not_change_the_usage`. **Cost.** About 7 bytes per nonempty group in each heartbeat.
