# A write kept the set-ID bits, and a refused `chown` removed file capabilities

**Found by** an independent comparison of 600 cases with a local disk, and a review of [its fixes](chown-undid-a-chmod.md), by models.

**Rule.** A call removes the same privileges as on a local disk. The shard sees only a user id, so the mount adds what that omits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `write`, `sendfile` and `splice` by root without `CAP_FSETID` kept the bits | The client clears them only for other user ids | The kernel marks such a write with `FUSE_WRITE_KILL_SUIDGID`. For root, the mount then reads the current mode, and clears its bits first |
| A 32-bit `chown(-1, -1)` of another user's set-ID file removed its capabilities, and succeeded | The mount recognized a `chown` by its 64-bit number | A call without a known number is recognized by its kernel stack. If that is unreadable too, the removal is refused |
| Uid 0 in a user namespace kept the bits at `ftruncate`, `fallocate` and `copy_file_range` | `capget` reports the capabilities in the thread's own namespace | Only those in the host's namespace count |

**What remains.** Uid 0 without `CAP_FOWNER` succeeds in `fchown(-1, -1)` of another user's set-ID file, and a write of root without `CAP_FSETID` keeps a setgid bit that has no group execute permission.

Asking `capget` at each of root's writes was rejected, because it costs every such write a system call, and misses io_uring's personalities. The mode that the kernel was last told misses another client's `chmod`.

**Cost.** Each write of root without that capability reads the file's attributes, which is a request only if another client writes too.

**Tests.** `test_write_by_root_keeps_set_id_bits_only_with_its_capability` and `test_32_bit_empty_chown_removes_capabilities_only_if_it_succeeds`.
