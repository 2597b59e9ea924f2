# A recursive fsspec `rm` deleted the files behind a link

**Found by** an independent test of the Python package, by a model.

**Symptom.** Another client replaced a directory of the tree with a symbolic link during `rm`. The files of the link's target were deleted.

**Cause.** `rm` listed the tree, and then unlinked each entry by its full path.

**Rule.** A removal resolves only the path that the caller named. Below it, each step names a directory's inode.

**Fix.** The walk is now `RemoveTree` in the client, behind `epochfs_remove_tree`. Checking each path again before its `unlink` would still race, and the library has no
directory descriptors.

**Cost.** Files of different directories are no longer unlinked concurrently; those of one directory still are, 16 at a time.

**Tests.** `test_rm_follows_no_link_that_replaces_a_directory` and `test_rm_stops_at_maxdepth`.
