# `fchmod` of an open directory or FIFO gave its new owner `EPERM`

**Found by** a model's audit, and for FIFOs by an independent test of the mount, by a model.

**Cause.** The kernel checks its cached owner without a request. Only regular files were updated after another client's `chown`, because a shard does
not know who has the other types open.

**Fix.** If such an owner changes, the shard sends its check to every connected mount, which refreshes the nodes that its kernel has. A mount keeps its session
while it has a directory of that shard open, and once it has seen a FIFO there. Registering each `opendir` was rejected: it costs a request, and misses FIFOs.

**Test.** `test_new_owner_can_change_the_mode_of_an_open_directory_or_fifo`, which failed before.

**Cost.** Each such `chown` takes a round trip to all of the shard's mounts, and waits about 12 s for a dead one.

**After an eviction,** the mount had missed changes, and had no session until it next called that shard. It now reads the attributes of each
open directory and cached FIFO once it has rejoined (`test_owner_of_an_open_directory_or_fifo_is_updated_after_an_eviction`, which failed before).

**What remains.** The owner is old until then. `setattr_prepare` checks it without a request, so an absent mount cannot intervene.
If the inode was removed meanwhile, no shard has its last owner. `test_new_owner_can_change_the_mode_after_an_eviction` has both as expected failures.
