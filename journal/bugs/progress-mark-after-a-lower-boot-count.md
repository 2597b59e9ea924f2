# A replaced disk failed the disk check at every restart after a restore

**Found by** an independent test of the restore, by a model. The progress marks had caused it.

**Symptom.** One incident took etcd's data and a node's disk. After the restore, that node's intact disk failed the check at each restart.

**Cause.** The node had checked its empty disk against the temporary map, so it registered with `boot_count=1`. The map lowered its boot
count, but kept the progress mark, whose upper half was the old boot count.

**Fix.** A start clears the mark; the new boot count already exposes every earlier copy. The leader records only marks of the current boot count.

**Test.** `PlacementTest.StartWithALowerBootCountDiscardsTheProgressMark` fails without the fix. **Cost.** None.
