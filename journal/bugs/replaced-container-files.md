# Writes to a replaced container file were lost

**Found by** a model's reading of the check for deleted containers, and reproduced on real processes.

**Symptom.** The files in `containers/` of three running nodes were replaced by copies, as `rsync` or a defragmenting script does. A later
write was acknowledged, `status` reported nothing, and after a restart no replica had it.

**Cause.** Writes use cached descriptors, and the periodic check only required that the name exists.

**Fix.** After each write and in that check, the node compares the descriptor's inode with the path's, and exits if they differ.

**Test.** `test_write_to_a_replaced_container_file_is_not_acknowledged`. **Cost.** Two `statx` calls per commit.

**Limit.** A write between the copy and the rename is missing from that replica, like any other damage that the next start finds.
