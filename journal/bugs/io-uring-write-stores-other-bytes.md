# A large io_uring write stored other bytes

**Found by** an independent test of the clients, by a model, in three forms. Each write returned its full count.

The mount applies a [split write](../split-io-uring-writes.md) from the buffers of the queue entry that matches its first request. That is exact only if the running
write is among the candidates, and its address still has its pages.

| Form | Cause | Fix |
| --- | --- | --- |
| A linked write got the data of a later write with the same first MiB | It runs after its entry is consumed, but on the submitting thread | Entries count only while the kernel stack has `io_submit_sqes`. Otherwise the write is refused, as documented |
| With `IORING_SETUP_SQE128`, a write of 2 MiB stored 8 MiB | Positions were mapped to entries of 64 bytes | The queue's content shows the size. While it cannot, both entries are candidates. The ring's `fdinfo` would take a lock that the caller holds |
| A registered buffer's replaced pages were stored as zeros | The kernel writes the registered pages, and the mount read the address | Each later request is compared with the caller's memory, and written if it differs |

In the last case, the write is not atomic, and a reader can see the address's bytes until the call ends. `/proc` does not show which pages are registered, and refusing every
large `IORING_OP_WRITE_FIXED` would break programs that work.

**Cost.** A split io_uring write reads its thread's stack once, and its buffer twice.

**Tests.** In `test_mount_large_io_uring_writes.py`: the linked write, the registered buffer, and the finished entries with `IORING_SETUP_SQE128`.

## A regression of the fix

An independent test of it, by a model, saw 5 of 908 supported writes fail with `EOPNOTSUPP` when another entry of the ring completed meanwhile. That wakes the caller briefly, and
the kernel shows no stack of a running thread. The stack is now read again until it ends in an entry frame, for at most 100 ms.
Test: `FindsTheKernelFunctionOfAThreadThatWakesBriefly`.
