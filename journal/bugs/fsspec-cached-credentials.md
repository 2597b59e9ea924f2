# fsspec reused a client after `seteuid`

**Found by** a review of the Python package, by a model, and then reproduced.

**How it showed.** After a change of the user, the groups or `EPOCHFS_CONFIG`, a new `EpochFileSystem`
still acted as the former user, or on the former cluster.

**Cause.** fsspec caches file system objects by their arguments, so the constructor did not run.

**Fix.** The cache key includes the credentials, `EPOCHFS_CONFIG` and the working directory.

**Tests.** The two `test_new_file_system_object_*` tests in `test_python_files.py`. There is no notable cost.
