# Open: a frozen mount's old pages, and writes below a detached mount

**Found by** an independent test of the known issues, by a model. Both are open. These options were rejected by reasoning, and none was built.

## A mapping shows old bytes while the mount and its watchdog are frozen

The kernel serves a mapped page without a request, so some thread must [drop it](pages-of-a-stopped-mount.md) when the lease ends.

| Option | Why not |
| --- | --- |
| Move the watchdog to the root cgroup | It would leave the limits and the supervision that the operator has chosen. A container cannot do it, so `docker pause` stays |
| A linked io_uring timeout and write to `/dev/fuse` | The write runs as task work or on a worker of the submitting process, which is frozen too |
| Never evict a client with cached pages | One frozen or dead host would block its files without a bound |

After a host's suspension, the mapping's thread can run before any other, so no process on the host can close that case.

## A lock holder writes to the local directory below a detached mount

No request reaches any mount, so only a guard on the local directory can refuse the write. It must exist before the detachment, and outlast a killed mount.

| Option | Why not |
| --- | --- |
| Set the immutable flag while a lock is held | An unlock at `close` arrives after that call, so `umount && rmdir` could fail in plain use. After a crash the flag outlasts even a reboot, and root gets `EPERM` without a reason |
| Mount an empty read-only file system below the mount | It must precede the mount, so every `umount` would leave it for a moment, and a killed mount for good |
| Leave the dead mount in place after `SIGTERM` | It does not cover `umount -l`, and a stop would no longer unmount |
| Kill the lock holders | An operator's `umount -l` is no reason to end a process, and a killed mount cannot do it |

An operator can choose the first option for good, with `chattr +i`.
