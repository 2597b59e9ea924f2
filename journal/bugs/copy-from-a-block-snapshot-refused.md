# `copy-tree` refused to restore from a snapshot of a block device

**Found by** an independent test of the tree commands, by a model.

**Cause.** To recognize two mounts of one EpochFS, it took equal inode numbers and ctimes on different devices for one directory. A copy of a device has them too.

**Fix.** That rule applies only if both are on FUSE. **Cost.** None. **Test.** `test_copy_from_a_copy_of_the_block_device`.
