# Without a readable kernel stack, an io_uring write destroyed appends again

**Found by** an independent test of the mount's fixes, by a model. It covered its program's `/proc/PID/stack`, as a stand-in for a kernel without `CONFIG_STACKTRACE`, and another mount lost about 500 appends.

**Cause.** [The check for io_uring](linked-io-uring-write-destroys-appends.md) took an unreadable stack, or one that was still incomplete after 100 ms, for a stack without io_uring's functions.

**Rule and fix.** An unknown never gives a weaker result. `IsInKernelFunction` has a third result, for which `ConfirmSystemCall` reads the process's mappings. Without a queue of io_uring, the call stands. Otherwise:

| Request | Result |
| --- | --- |
| A write or truncation at the cached size | That of io_uring: it applies at the true end, and gives `EINTR` elsewhere |
| A write that may be split | `EOPNOTSUPP` |
| A read into a mapping | The mount stores nothing itself, and its watch reports a lost store |
| A split read | It keeps its snapshot, as in 0.3.0. A mount without root can never read a stack |

**Rejected.** Refusing to mount would stop every program on such a kernel, and would not cover a timeout or a security module that denies only some stacks.

**Cost.** None with a readable stack. Without one, a worker reads the mappings, and the large writes of a process with a queue fail, which 0.3.0 applied. An empty stack delays the event loop by 100 ms.

## A queue without a mapping

A review of that fix, by a model, found that a queue with `IORING_SETUP_NO_MMAP` has no mapping to find, and that a large write whose descriptor was replaced was applied request by request.
With `IORING_SETUP_REGISTERED_FD_ONLY` a queue has no descriptor either, so nothing in `/proc` proves its absence.

The mount therefore no longer looks for one: each call without a readable stack gets the results above. On a kernel without stacks that would fail every large write, so a writable mount now refuses to
start there, as it does without ptrace access. That reverses the rejection above. **Cost.** Every large write fails for a process whose stack a security module hides, or that stays on a CPU for 100 ms during its wait.

**Tests.** `WriteWithAnUnreadableStackAndAQueueKeepsTheRemoteAppend` and the two after it, `CallWithAnUnreadableStackIsRefused`, and `KernelFunctionIsUnknownWithoutAStack`.
