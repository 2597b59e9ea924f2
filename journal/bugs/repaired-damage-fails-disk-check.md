# Repaired damage failed the next disk check

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** Running nodes were damaged two at a time, and `status --wait` and `fsck` passed in between. After a kill of all
nodes, four failed the disk check, and 17 groups needed `accept-loss`.

**Causes.** Each of these two reproduces the symptom with no record lost. Which of them the original run hit is unknown.

- A start scans each container that was open, however old its entries are. A damaged entry header counted as a loss, also if
  its record was repaired or deleted.
- A running node restored only the headers of cataloged containers. A damaged header of one of the newest 256 stayed
  until the next start, which dropped the whole container.

**Fix.** A repair in the log's tail, and each periodic or requested scrub, seal the open containers and write a full checkpoint.
The header check covers each container with a live record.

Rejected: ignoring a missing entry at the start if it precedes the checkpoint. The LSN of a missing last entry is unknown.

Also rejected, without being built: counting the records in each deletion entry, to excuse that many missing ones. A deletion is logged up to 2 s
late, so it would not cover a crash before that, and a wrong count would hide a real loss.

**Limits.** Damage that the node has not reached before it stops still fails the check: for a dead entry, that is up to 24 hours.
So does a deleted file of the log's tail, and any damaged entry header that a rebuild of the index scans.

**Tests.** `test_damage_before_restart.py`. The checkpoint after a scrub has no test of its own.

**Cost.** One checkpoint, and up to four containers sealed early, for each such repair or scrub.
