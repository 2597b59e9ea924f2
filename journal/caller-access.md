# When a mount may touch its callers

A FUSE request names its caller only by a thread id. The kernel keeps that thread in its call until the reply, and no longer.
The mount answers a killed caller early, and it looks at threads after their replies. Independent tests, by a model, turned the first into
[a store in a setuid program](bugs/killed-read-stores-into-a-setuid-program.md) and the second into [a deadlock](bugs/exec-after-a-hole-punch-deadlocks-the-mount.md).

**The rule.** An access is bound to an unanswered request, or to a handle that cannot come to name another process. What can block runs on a worker, and
[one user's blocked workers](bugs/stalled-page-delays-other-users.md) leave the others theirs.

A thread is *pinned* while its request is unanswered and the connection is not aborted. Another thread's `execve` waits for it in `de_thread`, before it replaces
the address space or takes `exec_update_lock`. A readahead does not pin its thread, and a flush can come from inside `execve`.

## Inventory

| Access | Used for | Bound by | Runs on |
| --- | --- | --- | --- |
| `process_vm_writev` | A read into a mapping | `RevocableStore`, which every reply revokes first | The user's workers |
| `process_vm_readv`, `/proc/TID/mem`, `maps`, `fd`, `fdinfo` | Buffers, AIO and io_uring entries, paths, file positions | `CallingThread::InspectMemoryUntil` drops the result unless the thread is still pinned | The user's workers |
| `syscall`, `stack`, `stat`, `limits` and a `statx` of `fd/N` of a caller | Its call, core and size limit | An unanswered request that is no flush and no page read | The event loop, receiver threads |
| `syscall`, `wchan` of any other thread | Whether it has applied a reply; a page read's call | `ReadBlockedCall`. The result only ends a wait | One worker for each thread |
| `status`, `uid_map`, `gid_map` | Groups and capabilities | An unanswered request. The kernel checks permissions too | The event loop |
| `status`, `schedstat` | State, signals, process id and CPU time | Nothing. They take no lock of the thread, and a reused id means that the first thread is past its reply | The event loop |
| `wchan` of the mount's own threads | Blocked notifications | The mount never calls `execve` | The event loop |
| `fd`, `cwd` of any thread | Reaching an inode without a path | An `O_PATH` descriptor. A search checks its device and inode; `lseek` only refreshes attributes through it | Workers |
| `maps`, `map_files`, `syscall`, `fdinfo`, `kcmp` and buffer lists of all processes | Active reads, mappings, and the users of a former mount | Nothing. They only read, and a wrong result keeps a page or a fence longer | Workers of the scans |
| `SIGBUS` | Lost stores | A pidfd, with the inode number that it had before the process was found | The event loop |
| `SIGRTMIN` | The watchdog | It is a child that has not been reaped | The event loop |

## Options for the store

| Option | Result |
| --- | --- |
| Check before each `process_vm_writev` | The thread can be answered between the check and the call. A call that has begun can also store to a shared mapping after its caller was reaped |
| Delay the reply until the store has ended | Correct, but a killed process stays for as long as its page stalls, also during an outage |
| `/proc/TID/mem`, opened while the thread is pinned | It is bound to one address space. But it overrides page protections, needs `CAP_DAC_OVERRIDE`, and still stores late to shared memory |
| **Make the source unreadable before the reply** | The kernel finds the address space first, and reads the source last. So each byte that arrives was copied to a pinned thread's memory, and the reply waits for nothing |

Only the last was built. It costs an `mmap`, a copy and a `munmap` for a read into a mapping that follows a writeback.

Only root can abort a connection, which releases the callers without a reply. The store checks for that before each page, and a read after its end.

## Cost

Microseconds for one call, in three alternating runs on one mount. The host had a load average of about 100 on 32 cores, so only large differences show.

| Call | 0.3.0 | Now |
| --- | --- | --- |
| Write of 4 KiB, CPU time of the mount | 354, 576, 178 | 361, 356, 163 |
| Cached `read` of 8 MiB | 2,469, 2,853, 1,390 | 4,156, 4,486, 1,381 |
| Cached `readv` of 8 MiB | 2,840, 4,440, 1,492 | 2,648, 5,669, 1,842 |

Each request of a split `read` now waits for a worker that reads the position, which costs up to 70% on an overloaded host. `pread` needs no position.

## What remains

These are from reading the code and the kernel, and no test has shown them.

- The `statx` of a descriptor waits for a file system that ignores `AT_STATX_DONT_SYNC`, such as 9p, if the call also names a file there.
- A read of `status` holds the address space for some microseconds. If the process exits just then, the reader unmaps it, and waits for the writeback of its dirty pages. 21,000 such exits beside renames caused no hang.

The checks of the kernel stack rely on the names of its functions. Their tests pass on Linux 6.12.100 and 7.3; 6.1 was not run.
