# A node that was declared lost after a restore refused its own disk

**Found by** an independent test of the restore, by a model. The check for nodes that a restore has omitted had caused it.

**Symptom.** The last running node had epochs that no other mirror had. It was silent in a correct restore and then declared lost.
At its return it exited with `took an outdated copy`.

**Cause.** The check asked whether the current map lacks the node or has it as lost, although only the restored copy matters.

**Fix.** Each restore records the names of the copy's nodes that are not lost. The check ignores a restore that lists the node.

**Limit, by reading.** A node that the copy has as lost still exits if it alone has joined a later epoch. `adopt-disk` overrides that.

**Test.** `test_node_that_is_declared_lost_after_a_restore_returns` fails without the fix. **Cost.** The map keeps one name a node for each restore.
