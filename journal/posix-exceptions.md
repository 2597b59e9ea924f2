# POSIX exceptions

## Preallocation

Segments are immutable, so an overwrite takes new space, and no earlier call can promise that a later
write will fit. Options for `fallocate` mode 0:

- Extend the file with a hole, perhaps after a check of the free space. It is fast, but it claims space
  that is not reserved.
- Write zeros. That takes the space and still reserves nothing, because the overwrite needs its own.
- Chosen: `EOPNOTSUPP`. No traced pipeline tool calls it, and `rsync --preallocate` carries on. The price
  is glibc's fallback for `posix_fallocate`, with one durable write per 4 KiB.

Hole punching promises nothing about the future, so it is supported. It is an attribute change like a
truncation, and shares its revocations, permission rules and feed record.

## The kernel's cached size

`copy_file_range` and `sendfile` clamp the range to the kernel's cached size of the source, and return 0
there without a request. So they miss what another client appended since the last `open` or `stat`.

- Tried and failed: raise the size with an empty `FUSE_NOTIFY_STORE` at the new end, during a copy request
  and from the poller of mapped files. Both tests for it still failed on Linux 7.3.
- Not built: store the last byte instead. It could overwrite a byte of a dirty mapped page.
- Not built: report a size that is too large. `sendfile` could then return zeros beyond the end.

None of these helps a descriptor that is already at the cached end, because the daemon never hears of the
call. It is a documented exception, and a test checks that `open` and `fstat` refresh the size.

A write with `RWF_APPEND` arrives as a plain write at the cached size. Only `/proc/PID/syscall` could tell the
two apart, which needs ptrace access and a read for most writes. It is a documented exception too.

## What found faults

pjdfstest and fsx found nothing. They use one mount, and fsx one user. These faults came from combining features:

- The differential test, once it ran as three users with open descriptors, got `EPERM` from `fallocate` on
  another user's setuid file; `copy_file_range` had the same fault. The kernel first clears the bit with an
  ordinary attribute change under the writer's credentials. The adapter now recognizes that change.
- The writeback of a dirty mapped page extended a file that another client had truncated. The adapter now
  clamps a writeback to the current size.
- 6 of 60 seeds got `ESTALE` from `mkdir` or `symlink`. A lookup that found a directory under a new name
  returned it on purpose, to restart a rename that the kernel would otherwise answer itself. But the kernel
  does not restart a creation after its last lookup, and a request does not say which call it serves. A
  negative reply would be wrong for `stat`, and a second node id would break `getcwd`. The adapter first
  read the caller's system call from `/proc`, and now uses the second node id after all (`fuse-adapter.md`).
- 2 of 60 seeds got `EPERM` from `chmod` or `setxattr` of a directory after a change on the other mount. The
  kernel checks the owner in expired attributes as long as the entry is valid. An entry's lease now also
  postpones the release of the directory's permissions.

The differential test also got `EACCES` for a rename between two links of one file, by a user without write
permission, where ext4 returns success before it checks. POSIX allows both, so the test makes that call as root.
A mount also clears the setuid bit where ext4 keeps it (a store to a mapping; root's write to a file that
a user opened), because the shard decides when the stream opens. POSIX allows that, and it is the safe side.

## Memory for a million entries

With a budget of 128 MiB, the metadata server reached 160 MiB after 200,000 creates and 269 MiB after 400,000.
Each create leaves grants, and their limit was a fixed million per shard. With the limit derived from the
budget, the peak stays at 136 MiB from 600,000 entries on.

## Tools on CephFS

`tar` on the second `ceph-fuse` client failed with "file changed as we read it" for directories, whose size
is by default their recursive byte count. `client_dirsize_rbytes = false` cured that. With two SQLite
writers, the final table lacked 200 of the 400 rows in both complete runs, and no call failed. The cause was
not investigated; the mount options were not tuned for it.
