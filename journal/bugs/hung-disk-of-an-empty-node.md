# The hung disk of a node without containers

**Found by** one failure of `test_hung_disk_of_an_idle_node_is_reported`: no `disk_hung` within 180 s.

**Cause.** An idle node checks its disk by reading a container, so a node without one made no disk call. The test picks the node
with the most `used_bytes`, a second after the start. It probably saw only zeros and picked an empty node; the logs do not show which.

**Fix.** A node without containers syncs its probe file every 2 s.

**Test.** `test_empty_node_health.py`, which timed out before.

**Cost.** One `fdatasync` every 2 s on an empty node. Whether that of a clean file reaches the device depends on the file system.
