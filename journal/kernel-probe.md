# Probing the kernel, and io_uring

## The problem

The mount had run only on one build of Linux 7.3. There `fuse_direct_IO` handles every io_uring call on a
`direct_io` file and does not advance its offset, so the mount refused them all (`posix-exceptions.md`). That broke fio
and MariaDB, which pass offsets. The sources of Debian's kernels, and runs under QEMU, showed two wrong assumptions:

| Kernel | Offset advances without `O_DIRECT` | With it | io_uring polls before a call |
| --- | --- | --- | --- |
| 6.1.197 | Yes | No | No |
| 6.12.124 | Yes | No | Yes |
| 7.3, this build | No | No | Yes |

The guard relied on that poll, so on 6.1 two `O_DIRECT` writes at the file position overwrote each other. Another
build of 7.3 was reported to behave like 6.12, so a version number cannot decide.

## Where to probe

- Not built: a hidden file in the real mount. Every handler would need a case for it.
- Not built: a file in the cluster. It needs write access and space, and 4,000 mounts would add feed records.
- Chosen: a second FUSE mount on one temporary file, with four handlers. It also checks that the null-buffer
  `FUSE_NOTIFY_STORE` raises the cached size, without which appends are unsafe and the mount fails.

Under `strace`, the probe takes 5 ms and its unmount 18 ms more. 80 concurrent mounts on 4 cores of a heavily loaded
machine took 1.94, 0.97 and 1.25 s with 0.1.0, and 1.10, 1.12 and 1.62 s with the probe (alternating runs).

## What to refuse

An offset that does not advance has two effects. Everything else is right.

**The file position stays.** The request does not say that the offset was -1.

- Not built: refuse all calls on the faulty path. MariaDB uses `O_DIRECT` by default, so it would fail on every kernel.
- Not built: refuse a request whose offset equals the descriptor's position. That includes offset 0 of a newly opened file.
- Chosen: read the caller's submission queues through `/proc/TID/mem`. A request passes if an entry names its offset and
  none for that file has -1. Otherwise it passes only if its offset is not a descriptor's position. This misses a call
  at the position only if the program, while that call is pending, overwrites its entry and also submits the same offset
  explicitly. The error is `EOPNOTSUPP`, although io_uring retries that up to 128 times (about 0.1 s), because it names the cause.

**io_uring retries the rest of a short call at the same offset.** Reading 35 bytes of `0123456789` returned 35.
An error for the retry is harmless: the call then returns its short count.

- Not built: `FUSE_ASYNC_DIO`. The parts of a split write would run concurrently, so a failed write could be partly applied.
- Failed: expect a request with the same offset and the remaining size. It passed single calls. In a batch, a real read of
  10 bytes equals the retry of a read of 20, so the real one failed and the retry repeated data, in 4 of 8 test cases.
- Chosen: io_uring polls the file when it schedules the retry. The mount answers "not ready" and sends a wakeup. io_uring
  then polls again, with other events, directly before the retry and on the same thread. That needs no offsets or sizes.
- Wrong guess: that this also holds for `IOSQE_ASYNC`. After the wakeup, such a call moves to a worker, and 16 cases
  repeated data. A worker now gets "ready", after which it retries at once.

fio with 4 KiB blocks and one call at a time, on 7.3 and a heavily loaded machine (one run, calls/s):

| | `pread`, `pwrite` | io_uring |
| --- | --- | --- |
| Read | 7,111 | 727 |
| Read, `O_DIRECT` | 3,938 | 944 |
| Write | 719 | 93 |
| Write, `O_DIRECT` | 1,514 | 398 |

By the kernel's source, a write without `O_DIRECT` is slow because io_uring retries it 128 times, each with polls, before
it uses a worker. Without a poll handler those would be free, but every request on 7.3 would need `/proc`.
MariaDB 10.11 with io_uring and `O_DIRECT` inserted, updated and verified 20,000 rows on 7.3.

## Shared mappings on 6.1

`fuse_file_mmap` refuses every shared mapping of a `direct_io` file before Linux 6.6. Opening read-only files without
`direct_io` would allow read-only ones, but `read` would then use the page cache and return stale data. So they keep
their `ENODEV`, and the mount logs the version that they need.

## Tests under QEMU

With software emulation on a loaded host, a default cluster was not ready after 3 minutes: five etcd members each used a whole
core while they queried each other over TLS. With one member, one map server and three storage nodes, the cluster and two mounts start in 28 s.
