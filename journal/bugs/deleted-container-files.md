# Deleted container files went unnoticed

**Found by** an independent test of the operator's tools, by a model. After the files in a running node's `containers/` were deleted,
`status` and `fsck` reported nothing, although the next restart would lose those replicas.

**Cause.** Reads and writes use cached descriptors. The periodic check opens each file by name, but left a failure for a read to report.

**Fix.** The node exits if that check finds an open file deleted. Its next start sees the missing files, and the records are copied
from the other members. The check visits one container every 2 s.

**Test.** `test_node_stops_and_is_repaired_after_its_containers_are_deleted` fails without the fix. There is no cost.
