# A split AIO write applies whole, or is refused

**Problem.** [The mount finds an AIO write](lazy-writes.md) among the arguments of `io_submit`. Two cases were still applied request by request, so that a quota left
a part of them and another client's append could land inside: a write of over 32 buffers, and appends of one batch with an equal first MiB.

**Many buffers.** The kernel splits after 256 buffers, so any request of 256 bytes can be a first part. Inspecting each had taken 14 s for a batch of 1,024 appends,
which is why 32 buffers were the limit. That inspection read each entry, its descriptor's state and its data separately. Neighboring entries are now read together, and
nothing else is read unless one of its writes can be split at this size.

**Equal first requests.** The kernel runs a batch in order, but no request tells the position.

| Option | Why not, or why |
| --- | --- |
| Count the thread's requests | A batch can end early and be submitted again with the same arguments. The count would then write the wrong buffer |
| Read the completion ring | Its last entries can be those of an earlier batch at the same addresses |
| Mark `aio_key` in the caller's memory, which the kernel clears for each write | A write that fails before its request leaves the same marks |
| **Compare the candidates. Use any if they are equal, and otherwise refuse** | Chosen, like [io_uring](split-io-uring-writes.md): a rare corruption is worse than a refusal |

The first three were rejected by reasoning.

**Cost.** A batch of different appends with an equal first MiB used to succeed, and now gives `EOPNOTSUPP` without an effect. Each AIO write of 256 bytes or more needs a round trip to a worker.
Writes of 4 KiB a second with fio's `libaio` engine on tmpfs, in alternating runs of 2 s on a loaded machine. The first row lacks other changes too:

| Build | One write in a batch | 256 |
| --- | --- | --- |
| a3282f76, beside the next two rows | 3,685; 3,825; 4,623 and 3,894; 4,063; 5,002 | 4,398; 4,071; 4,256 and 4,204; 4,533; 4,930 |
| One `process_vm_readv` with a range for each entry | 3,532; 3,326; 3,451 | 1,944; 1,989; 1,981 |
| **One for each run of neighboring entries** | 3,934; 3,719; 2,824 | 2,929; 3,218; 3,210 |

**Tests.** `AioBatchTest`, and two tests in `test_mount_large_writes.py` that failed before.

## An independent test

By a model that did not write the change, on two real mounts. Random batches mixed reads, `fsync`, positional writes and appends of up to 1,000 buffers, beside another client's appends.
Of 1,253 entries, none was torn, lost or applied twice. 64 were refused without an effect; two thirds of the buffers started with zeros. fio's `libaio` engine verified writes of up to 4 MiB from both mounts.

**A stalled buffer blocked other processes.** Two writes of 256 MiB from a mapping of a stopped mount kept all of the copy memory, since that copy has no timeout.
A write that cannot be lazy, such as one from a mapping of its own file, then waited for the whole 25 s of the test; a3282f76 took 5 s. A copy now releases its memory
while a chunk is stalled for over 5 s, and that write takes 5 s again.
