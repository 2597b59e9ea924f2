# The kernel checked a call against a file's old mode

**Symptom.** Just after another client's `chmod` or `chown` of a file, `access` could be wrong, `open` could give `EACCES` or open a forbidden FIFO, and `chmod` could give `EPERM` to the new owner.
It was known as a race of a starved thread, at 6 of 1,800 calls, and had been [fixed for directories](../directory-timeouts.md#an-independent-test).

**Cause.** The kernel checks permissions against its inode, not against the reply. It ignores the reply to a getattr or a lookup if anything has changed that inode since the request: an older
reply, an invalidation or a write. During its own truncation, extending copy or `fallocate`, it ignores every such reply. So the race needs no starved thread, and was far more common than thought.

| Option | Verdict |
| --- | --- |
| `ESTALE`, which restarts the call | The kernel can ignore the second reply too |
| Every `chmod` waits for each mount that may have the inode | The shard does not know those, and a dead mount would delay the change |
| **A worker makes the kernel store changed permissions before a caller gets them** | Chosen: the rule for directories. A file whose permissions stay the same costs no request |

The refresh had been rejected for files because it changes the cached size. But it is an ordinary `stat`, for which `KernelSizes` already accounts. Files needed five additions:

- The refresh compares only the mode and the owner, since appends keep changing the size.
- While the kernel ignores all replies, the refresh is repeated. A `stat` does not wait for that, because it returns the reply itself.
- A lookup waits for a changed owner, because `chmod`, `chown` and a removal from a sticky directory send no getattr.
- The kernel never ignores the reply to a setattr, a link or a create. Such a reply now has the newest permissions that were sent. Once it is applied, no refresh is needed, so `tar` and `chmod -R` cause none.
- The record lasts while the file is open, and then for 14,000 other files. A getattr without a record refreshes. A lookup without one does not, or every first lookup would. A call by path
  then needs an invalidation during both its lookup and its getattr to see the old mode; its check of the owner needs only one. Exact records would take memory for each inode in the kernel's cache.

A mount without root cannot open a node by its id. It reaches a file through a reserved name, and a directory through the caller's descriptors or working directory. It gives no entry a timeout, so a
call by path has a lookup and a getattr, and at most one late reply is ever stored.

**Results.** One client alternates a file's mode, and after each `chmod` a user calls `faccessat2` on a second mount, where other processes use the file. One run of 5 s for each cell, at a load near 100 on 32 cores.

| Beside the checks | Wrong before | Wrong after | Longest check, before; after, ms |
| --- | --- | --- | --- |
| `pwrite` and `fstat` | 4 of 277 | 0 of 224 | 16; 82 |
| `fstat` and `futimens` | 17 of 478 | 0 of 436 | 21; 27 |
| `fstat` and an extending `fallocate` | 198 of 382 | 0 of 247 | 66; 95 |
| `pwrite`, `fstat` and `ftruncate` | 60 of 312 | 0 of 319 | 32; 40 |

| Kernel requests per file, from the mounts' metrics | Before | After |
| --- | --- | --- |
| The main job on 2 mounts at 100 files/s, with its setup | 109.0 | 108.4 |
| `ls -lR` of 2,000 files, first or repeated | 15.2 | 15.2 |
| `cp -a`; `chmod -R` | 16.4; 6.2 | 16.3; 6.2 |
| `ls -lR` after the mount's own `chmod -R` | 15.2 | 15.2 |
| The first `ls -lR` after another client's `chmod -R`, or after `cp -a`, which sets the mode through an ACL | 15.3 | 19.3 |

**Tests.** `test_mount_changed_permissions.py`. Each of its eight cases is deterministic, and failed before.
