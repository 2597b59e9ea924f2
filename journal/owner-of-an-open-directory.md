# `fchmod` of an open directory or FIFO gave its new owner `EPERM`

**Found by** a model's audit, and for FIFOs by an independent test of the mount, by a model.

**Cause.** The kernel checks its cached owner without a request. Only regular files were updated after another client's `chown`, because a shard does
not know who has the other types open.

**Fix.** If such an owner changes, the shard sends its check to every connected mount, which refreshes the nodes that its kernel has. A mount keeps its session
while it has a directory of that shard open, and once it has seen a FIFO there. Registering each `opendir` was rejected: it costs a request, and misses FIFOs.

**Test.** `test_new_owner_can_change_the_mode_of_an_open_directory_or_fifo`, which failed before.

**Cost.** Each such `chown` takes a round trip to all of the shard's mounts, and waits about 12 s for a dead one.

**What remains.** A directory or FIFO that stays open through an eviction is not updated until its mount next calls that shard.
