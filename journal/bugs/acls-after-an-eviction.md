# A file's cached ACL outlived an eviction

**Found by** an independent test of the clients, by a model. After an eviction, `getxattr` through a bind mount or an `O_PATH` descriptor
returned an ACL that another client had replaced. Permission checks were right.

**Cause.** The kernel caches ACLs without a timeout, and the mount invalidates them when their grant ends. An eviction reported that only for directories.

**Fix.** An eviction invalidates every cached ACL.

**Test.** `test_eviction_ends_the_cached_acl_of_a_closed_file`, which failed before.

**Cost.** One notification for each such node, at an eviction.
