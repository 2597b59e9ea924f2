# Rebalancing recopied all data without end

**Found by** an independent test of the core, by a model.

**Symptom.** After a fourth node joined three, 180 MiB of files were copied six times in 75 s, and one node was always empty.

**Cause.** A move was judged by the source's mean group size. All data was in one group, so each move swapped the full and the empty node.

**Fix.** A move is judged by the group's reported size. Empty groups, and those that would reverse the gap, stay.

**Test.** `PlacementTest.GroupThatWouldReverseTheGapDoesNotMove` fails without the fix.
**Cost.** A group that holds most of its nodes' data never moves; only new files then fill an added node.
