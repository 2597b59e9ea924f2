# An epoll descriptor deadlocked the whole mount

**Found by** an independent test of the clients, by a model. One thread waited in `epoll_wait` for a file of the mount. Another called `splice`, whose
second argument, 0, was the epoll instance's descriptor. Every user's calls then hung until `umount -f`.

**Cause.** The event loop read `/proc/TID/fdinfo` of a call's first three arguments, to see whether one names the request's inode. The `fdinfo` of an epoll instance takes
its mutex, whose holder waited for the mount's reply to a poll.

**Fix.** [Nothing that a caller can block runs on the event loop](../caller-access.md). The inode now comes from a `statx` of `/proc/TID/fd/N`, which takes no lock of the file. A worker reads
the position, and only for `read` and `readv`. Checking the link before `fdinfo` would race with `dup2`.

**Cost.** A path lookup instead of a read of a cached descriptor, for each inspected call. Each request of a split `read` waits for a worker. See [the measurements](../caller-access.md#cost).

**Test.** `test_call_survives_the_replacement_of_its_descriptor_by_a_locked_epoll_instance` hung before. The fake inspector also fails any test whose event loop reads a position.
