# `posix_fallocate` zeroed another client's writes

**Problem.** The mount refused `fallocate` with `EOPNOTSUPP`, because it cannot reserve space. glibc's `posix_fallocate`
then reads the size once, and writes a zero byte to each 4 KiB block beyond it. Those writes landed on bytes that a second mount had
written and synced meanwhile. No call failed. The fallback also took one durable write per block.

**Options.**

| Option | Result |
| --- | --- |
| Fail with another errno | Safe, but gold, SQLite and many copy tools then fail |
| `stat`, then truncate to the end | The same race: it cuts off a concurrent append |
| Append zeros under `WriteCondition::kAtEnd` | Exact, and works with any server, but writes the whole range three times and is not atomic |
| Reserve the space | A write never reuses space, so a reservation would cover only the first write to each byte |
| **Extend the file in the shard's transaction, after checking the space** | Chosen: one commit, atomic |

The check counts only the holes of the range, so allocating an existing file again succeeds at its quota. It reads at most 4,096
extents, and beyond them assumes the best case. The pool's figure is the cached one of `df`. If there is none, only the full flag counts.

**Old servers.** A server of 0.2.0 ignores a new field, and would report success without extending the file, or punch the hole of
`FALLOC_FL_ZERO_RANGE` without extending. So the request has its own method, which that server refuses without an effect. The client
reports `EIO`, since `EOPNOTSUPP` would start the fallback. A gate on the feature level was rejected: nothing new is stored, and the
call would fail from the upgrade of the mount until `cluster upgrade`, instead of only until the servers' restart.

**Tests.** `test_mount_fallocate.py`, `allocation_test.cc`, the differential test and the simulator's private files.

**Other refusals.** `strace` of coreutils, tar, rsync, git, three linkers, Python's `shutil` and `tempfile`, SQLite and HDF5 on a mount showed these:

| Refusal | Fallback | Safe |
| --- | --- | --- |
| `FICLONE` | `copy_file_range` | Yes |
| `O_TMPFILE` | An exclusive create, then `unlink` | Yes. A crash in between leaves a name |
| `rename` across quotas | `mv` and `shutil.move` copy and delete | Not beside a writer of that file, as between any two file systems. Documented |

No handler returns `ENOSYS`, after which the kernel would skip the operation for good, and for locks would grant them locally.
