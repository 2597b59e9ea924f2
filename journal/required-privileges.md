# A writable mount requires its privileges

**Problem.** Of the mount's 46 known losses and wrong answers, 4 occurred only without ptrace access, without `open_by_handle_at`, or for a
caller outside the mount's PID namespace, and 10 more had such a clause. FUSE omits a call's size, its flags and its name, so without `/proc` the
mount could only guess. Each guess needed a fallback, its tests and its paragraph of documentation, and was still wrong in some case.

| Option | Result |
| --- | --- |
| Keep the fallbacks, and log a warning | The wrong answers stay, and the user who gets them does not read the mount's log |
| Refuse each ambiguous call | Without `/proc`, every append beside another client and every write of 1 MiB is ambiguous. C stdio does not repeat such a call |
| Refuse every mount without root | A user could no longer look at the files, although no change is at risk there |
| **Refuse a writable mount without the privileges** | Chosen. It costs writable mounts by users, who can use the libraries |

**What is checked.** The three capabilities count only in the host's user namespace: `unshare --map-root-user` shows all of them, but
`open_by_handle_at` and ptrace of the host's processes still fail. `kernel.yama.ptrace_scope=3` denies ptrace to root too. After `unshare --pid`
without a new `/proc`, a request's thread id names an unrelated process there. Two earlier tests had mounted that way, and so had read
the wrong threads. `mount -o remount,rw` sends no request, so a mount without the privileges also refuses each change itself.

**Callers with the id 0.** Their opens and changes give `EACCES`. Writebacks have that id too, and pass. Their lookups are still answered:
the kernel invalidates an entry after any error of its revalidation, so a refusal would detach other processes' working directories and submounts.
They used to share one record of their earlier requests, which every user of it had to exclude. Each such request now gets a new record.

**Deleted.** The lookup by path that corrected a link count, and the special cases for the id 0 in lookups, opens and restarted calls.

**Tests.** `test_mount_privileges.py`. The tests of the fallbacks that only read now use a read-only mount.
