# `listxattr` of a removed directory gave ESTALE

**Found by** an independent test of the clients against ext4, by a model.

The shard deletes a directory at `rmdir`, while the kernel can still use it. The mount already answered `stat` from
the attributes that it had last reported. It now answers `listxattr` and `getxattr` too, if those show no xattr.

**Test.** `test_removed_directory_has_no_xattrs`. `test_known_issues_posix.py` shows what remains: a change of such
an inode, or a read of its xattrs, gives `ESTALE`. That needs open grants for directories and special files.
