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

Function names are those of Linux 6.12; the tests ran on 7.3.

### Copies

`generic_copy_file_checks` and `filemap_splice_read` clamp a range to the cached size of the source. So a loop of
`copy_file_range`, `sendfile` or `splice` ended early, without an error, if another client had appended after the
last `open` or `stat`. At first this was only documented. `fuse_direct_IO` likewise returns 0 for an AIO read at
or beyond that size, which only a search for each use of `i_size_read` revealed.

- Failed: an empty `FUSE_NOTIFY_STORE` at the new end. `fuse_write_update_attr` ignores a write of 0 bytes.
- Not built: store the real last byte. It could overwrite a byte of a dirty mapped page.
- Not built: make a thread of the daemon call `statx`. It needs the caller's descriptor, and so ptrace access, or
  one of its own, which would keep the mount busy.
- Not built: keep the cached size too large, so that every call reaches the daemon. `SEEK_END` would return it.
- Useless: an errno that makes tools fall back. The call that wrongly returns 0 sends no request.
- Chosen: a store of one byte from a null buffer. `fuse_notify_store` raises the size and then fails with `EFAULT`,
  so it changes no page. The adapter sends it from a worker thread before it answers a copy or a read that reaches the
  cached end. It drops the cached pages first, because the last one has zeros after the old size.

Each notification advances the inode's `attr_version`, after which `fuse_change_attributes` ignores the reply to an
earlier request. See "Seeking to the end" for the consequence.

What remains never reaches the daemon: `vfs_copy_file_range` returns 0 for an empty range, and `filemap_splice_read`
serves cached pages and the cached end. Only a notification from every reader before each write returns could make
those exact, which would let any reader's kernel block a writer. Instead a mount checks the size of each file that is
open for reading once a second, which is local while it has a grant. The price: an idle reader keeps a file that
another client writes contended, so that the writer commits each write at the shard.

### Appends

`generic_write_checks` turns `RWF_APPEND` into a write at the cached size, and `fuse_write_flags` sends only the
descriptor's flags. The first estimate was that most writes would have to read `/proc/TID/syscall`. Two cases need not:

- The offset is the true size and the stream is exclusive, so both meanings agree. That covers sequential writers.
- The offset is below the end of an earlier write, and no reply has lowered the size since. That covers most overwrites.

Appends to a contended file always read it.

### The end of an overwrite

One run of the rolling upgrade had an AIO append at offset 18,000 of an empty file. An overwrite had ended there, and another client had then truncated the file.
The kernel raises its size to a write's end only when the writing thread next runs, which was after the truncation's refresh had lowered it. The mount did not
count that end as a possible size, so it took the append for an overwrite. 4,150 rounds of the plain race did not show it again; a starved writer thread does at once.

The mount now keeps the ends of a file's overwrites, and a reply with a lower size makes them possible sizes. Making each truncation wait for the
writing threads, as for a `setattr`, was not built: overwrites run in parallel, and each would need its own record. Mounts of 0.2.0 still have the bug.

### Writes whose flags cannot be read

The flags of io_uring and AIO are not in a thread's registers, and a mount without ptrace access cannot read those.
At first such a write counted as positional, and the manual said that it could overwrite another client's append.
That loses acknowledged data, so it had to go. The sequences `lseek(SEEK_END)`, remote append, `write` and
`lseek(SEEK_END)`, remote append, `pwritev2(RWF_APPEND)` send identical requests, so one of them must fail or be wrong.

- Not built: read the `iocb` array from the caller's memory. It covers AIO only; an io_uring entry may be reused at once.
- Not built: a BPF probe in `generic_write_checks`. It needs root, type information and a new dependency.
- Not built: keep the cached size beyond the largest file, so that an append has an unmistakable offset. Every
  `stat` lowers it again, and the file position after an append would be absurd.
- Not built: refuse only a write that would overwrite data. Strided writers would never fail, but an append after
  a remote truncation would still succeed at a wrong offset.
- Chosen: if the offset is the true end, both meanings agree, and the shard checks that in the commit. If the kernel
  cannot have cached that size, the write is positional. Otherwise it fails with `EINTR`, which means "no effect" and
  which Python, Go, Rust, htslib and SQLite repeat. The cached size is raised first, so a repeated positional write
  succeeds. The price: C stdio does not repeat, and two clients that write alternate records at the end of one
  file get `EINTR` for each.

The first version kept an interval of possible cached sizes. A program that alternated `fstat` and `write` after a
remote truncation then failed forever, because its offset stayed inside the interval. It is now a set. A second
version also used a bound from the open for callers whose flags can be read. But the reply to an earlier `setattr` is
applied whenever its thread next runs, so only a bound that was proven under the inode lock may skip reading them.
For the same reason `O_TRUNC` is now a separate `setattr`: `FUSE_ATOMIC_O_TRUNC` resets the cached size without that lock.

Reading `fuse_direct_IO` for this showed a second loss of data. After a failed asynchronous write beyond the cached
size, for example with `ENOSPC`, the kernel truncates the file to that size, which removed other clients' appends. The
request equals that of `ftruncate`. It now changes nothing if the caller is in AIO or io_uring. Treating every
uninspectable `ftruncate` that way failed the usual sequence for a PID file. Requiring a failed write before it missed a
write from an invalid address, which sends no request. A real `ftruncate` is now recognized by the `getxattr` of
`security.capability` that precedes it.

A concentrated race found one misplaced append in 70,000 calls in a third version. A notification that had timed out
restored its size after that size had left the set. Nothing leaves it now while a notification is pending.

### io_uring

`kernel-probe.md` has since narrowed this refusal.

`fuse_direct_IO` does not advance `ki_pos`, and Linux 7.3 sends every io_uring call on a `direct_io` file through it. On
one client, reading 35 bytes of the file `0123456789` returned those digits three and a half times, because io_uring
continues a short read at the same offset. Two writes at the file position (offset -1) both went to offset 0.

- Not built: `FUSE_ASYNC_DIO`. It avoids the repetition, but not the lost position, and makes short counts inexact.
- Not built: recognize the repeated read by its offset and size. No request shows that an offset was -1.
- Not built: read `/proc` for every request, which every program would pay for.
- Chosen: `EOPNOTSUPP`, at the price of the programs that use explicit offsets and have no fallback. io_uring
  polls a file for exactly one event before a call, unless it has `O_NONBLOCK`, so only those files need `/proc`.
  Without ptrace access, the poll before a repeated call still reveals writes and short reads with `O_NONBLOCK`.
  A complete read leaves no trace.

A cached read with `O_NONBLOCK` takes 62 to 70 us instead of 25 to 30 (three alternating runs); other calls did not change.

io_uring can also run a call when its thread leaves an unrelated one, such as a `read` of an eventfd. So a
call counts as synchronous only if one of its descriptors refers to the inode.

### Seeking to the end

`lseek` sends a `getattr`, but returns the cached size. The kernel ignores the reply if another reply, a short page read or
a notification changes the inode first. For a growing file, 4 of 558 calls beside `sendfile` were too small. The
adapter now raises the size before it replies. With the usual timeout of 200 ms for that notification, 3 of 380 were
still too small, because it waited for a page whose read waited for it.

No notification lowers the size. Beside `sendfile` and remote truncations, 650 of 39,940 calls returned the offset of a
page beyond the end, which `fuse_short_read` had stored. Failing such a read would give `sendfile` an error instead of the
end of the file. Holding it cannot help, because the `getattr` may already be queued when the reply is sent.

Only a reply that the kernel applies lowers the size. So whenever the cached size may be too large, a worker of the
mount now calls `statx` until the kernel has cached the result, through the caller's descriptor or, without ptrace access, by
the inode id. A loop of remote truncations beside `sendfile` failed in 3 of 3 runs before, and in none of 6 after.
The number of calls and their time are bounded, so the exception remains in the manual.

`fstat` returns the size in its reply even if the kernel ignores it. Beside two other threads in `fstat`, the cached size was
then too small in 1 of 3 runs of 300 appends, which a mapping sees as `SIGBUS`. The mount now raises the size of a grown, open file first.

### `stat` during a truncation

The checker found `fstat` returning an old size although the adapter's reply was right. With the truncation blocked by
a paused third mount, and a cached size of 10, a reply of 5 gave 5 and a reply of 50 gave 10. A blocked write, copy or
`chmod` had no such effect. Linux 6.12 has no such limit, and the source of the tested 7.3 was not at hand.
The adapter now raises the cached size first while it has a truncation in progress. What remains is a reply that the
kernel handles just before the adapter receives the truncation, or just after it answers. Raising the size before every
reply would close that, but the kernel would then ignore those replies, with their owner and mode.
In a loop of `fstat` against truncations on two mounts, the share of old sizes fell from 0.58, 0.56 and 0.65%
to 0.04 to 0.07% in five runs and 0.51% in a sixth, on a loaded machine. A first version trusted its record of the cached size and left 0.23%.

`vfs_link` refuses an inode whose cached link count is 0, without a request, and `fuse_entry_unlinked` decrements that
count after an unlink, even if another client has added a link meanwhile. No notification can set it.

`RENAME_NOREPLACE` returning `EEXIST` after another client moved the source onto the destination was first listed as an
exception. At that time both errors apply, and POSIX leaves their order undefined.

## Stores and writes to one page

The kernel drops the cached pages of a direct write before it sends the request. A mapping can load such a page again
before the write is applied, and its next writeback then restores the old bytes: on one mount, 1,247 of 1,250 writes
beside a loop of stores were lost. fsx has one thread and cannot see this.

- Not built: hold page reads during a write. The read can be answered before the write's request arrives.
- Not built: keep a copy of each page that was read, and write back only the difference. It would also make stores on
  several clients safe, but needs as much memory as the page cache.
- Chosen at first: drop the pages again before the reply, and omit the write's range from writebacks until then
  (`shared-mappings.md` has its replacement). Only a file with page reads pays for the notification. Then 0 of 742 writes were lost.

After `copy_file_range`, the kernel discards the target's pages, which lost 794 of 6,521 concurrent stores. For a
target with page reads the adapter now lets the kernel fall back to writes. `SEEK_DATA` missed dirty pages, and now has
them written back first. Pages were watched per descriptor, although they outlive it; they are now watched per inode.

The second node id that protects a rename (`fuse/lookup_history.h`) has its own page cache. After `readlink(a)`, an `open`
of another link got it, and the two mappings overwrote each other. Opening that node now restarts the call.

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
writers, the final table lacked 200 of the 400 rows in all five complete runs (12.8 to 16.2 s), and no call failed. The cause was
not investigated; the mount options were not tuned for it.
