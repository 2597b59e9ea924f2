# A split io_uring write applies whole, or is refused

**Problem.** The kernel sends a write above about 1 MiB as several requests, and the mount applied those of io_uring one by one. On a full pool,
a write of 64 MiB returned 42,991,600. [Other calls](split-writes.md) are read from their caller's memory, but [nothing links](lazy-writes.md) an
io_uring request to its queue entry.

## `FUSE_ASYNC_DIO` failed

With this flag, all parts of an AIO or io_uring write arrive before any reply, and an error fails the whole call. So the plan was to collect the parts.
The flag applies to every asynchronous read and write of the connection, and no request says that it is asynchronous. With only the flag set, on Linux 7.3:

- 20 of the first 112 AIO and io_uring tests failed, and the next one hung for good.
- **The event loop deadlocked.** The reply to an AIO read dirties its buffer's pages on the replying thread (`fuse_aio_complete_req`). If the buffer is
  a mapping of the same mount, that waits for a page whose read the event loop has yet to answer.

By the kernel's source, it would also cost more than it gains:

- A request's thread is no longer blocked in the call that sent it. Appends, split writes and [pinned pages](bugs/active-reads.md) all rely on that, so a thread's
  later `write` could lend its flags or buffer to its earlier AIO request.
- Every part of every pending write must be in the mount's memory, up to 4 GiB. Atomic AIO writes of 2 GiB need 58 MiB now.
- On 6.12 it covers only `O_DIRECT`, so the other writes would be refused there anyway.

## Options without it

| Option | Result |
| --- | --- |
| Use any entry that matches the request | Overwrote 4 MiB for a write of 4 KiB, through a finished entry. Rejected earlier |
| The same for full requests and processes with one busy ring | Still wrong for appends with equal first MiB. A rare corruption is worse than a refusal |
| Refuse every split write | Exact, but breaks fio with large blocks, and any database that writes 2 MiB with `O_DIRECT` |
| **Use an unconsumed entry, and refuse the rest** | Chosen |

With `O_DIRECT`, Linux 6.12 and 7.3 run a write inside `io_uring_enter`, and advance the queue's head only at the end of that call. The entry is then between the
head and the tail, where its program may not reuse it. That is the guarantee of an AIO batch, so the same code selects the write: the only one with the request's
file, offset and data.

Any other write runs later, on a worker or in an unrelated call. Its entries only decide between passing the request unchanged and `EOPNOTSUPP`. The request is refused if
an entry would be split exactly there, or if it has 768 KiB or more and no entry has its size. A wrong guess thus writes nothing that the kernel has not sent.

**Cost.** An io_uring write above about 1 MiB without `O_DIRECT` used to succeed, and now fails; on Linux 6.1 also with it. Each io_uring write of 256 bytes or more reads its process's
mappings and queues, which was not timed.

**The guard** (`io_uring_guard.cc`) still needs its polls and its detection of retries, because reads stay synchronous. It checks only the first request of a whole write. Its rule for
a caller that it cannot inspect is now one: refuse, unless the process has no ring. It used to pass reads with `O_NONBLOCK`, whose position then did not advance.

**Appends.** For the same reason, an entry no longer proves that a write with `O_APPEND` lacks `RWF_NOAPPEND`. At a former end of the file, it always gives `EINTR`.

**Tests.** `test_mount_large_io_uring_writes.py`, of which five cases fail on 0.2.0, and `split_writes_test.cc`. The first, except for its full pool, also passes on Linux 6.12 under QEMU; 6.1 was not run.
