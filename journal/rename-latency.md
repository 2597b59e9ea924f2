# The tail of `rename` on a busy host

## Problem

At the design size, `rename` had 5 to 9 times the p99 of `create` (`where-the-time-goes.md`), although both make one commit.

18 mounts and their callers were pinned to two cores, with the servers on three others, and offered 2.5 times their saturated rate. The first run showed it:
4.7 s against 0.4 s. The guesses were the rename barrier, the kernel's rename lock and the revocation of a writer. All were wrong.

## Cause

Samples of `/proc/TID/stack` found all eight path readers of every mount in `process_vm_readv`, and 120 callers in the lookups of a rename. That call takes the caller's `mmap_lock`.
The lock is fair, so a reader waits for each queued `mmap` and `mprotect`, and each of those first waits for a core. A program that starts threads on a busy host queues dozens.
Its own page faults take other locks, so only the mount waited.

A rename sends no lookup for a cached directory, so `DirectoryTimeouts::FindRenameSources` reads the names of any lookup that may be the target of one. Two kinds of lookup in the rename of a *file* did that:

| Lookup | Why it was read | Now |
| --- | --- | --- |
| An ancestor whose entry has expired, which is common on a slow host | Its requests equal those of a target | The thread's kernel stack shows the path walk, and needs no lock of the process |
| The source, within 2 s of the revocation of any cached entry. Another client's `mkdir` in a cached directory is enough | A file may be the target of an outdated directory | Only `renameat2` is read. Without flags, the kernel refuses to replace a file with a directory, whatever the mount knows |

An unreadable stack, or one with other names, still leads to the read of the paths.

## Result

Alternating runs of 15 s at 700 files/s, on a machine with other work:

| p99 (ms) | 44942827 | With both rules |
| --- | --- | --- |
| `create` | 210; 231 | 207; 223 |
| `rename` | 969; 2,970 | **267; 281** |
| `rename` in the shared directory | 927; 2,533 | 253; 354 |

A third run of the older build had 258 and 5,503 ms. Later runs of the newer one under overload had ratios of 1.2 to 1.4.
The rest of the ratio, 1.3, is the second path walk. The rename of a directory still reads its paths.
