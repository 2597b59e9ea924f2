# The late reply of a starved or unknown thread discarded stores

**Found by** the author of `late-replies-discard-stores.md`, a model, by reading. A `SCHED_FIFO` loop on the caller's core reproduces it.

**Symptom.** Another client extended a file while a `chown` had its reply but no CPU time. The reply then restored the old cached size,
which discards the stores beyond it, or gives `SIGBUS`. It needed 5 s of starvation, or any delay of a thread outside the mount's PID namespace.

**Cause.** `/proc` cannot tell a thread that starves inside its call from one that starves after it, so the wait had a timeout. A thread with the id 0 had no wait.

**Fix.** `setattr`, `link`, `fallocate` and `copy_file_range` hold the inode lock until they have applied their reply. So any later acquisition
of that lock is a proof. The mount takes the arrival of a write, setattr, hole punch or copy as one. Otherwise a worker calls `removexattr`
with an unsupported name, which the kernel forwards only under that lock (`ChangeReply`). With this probe, the wait for a visible thread needs no timeout.

**Rejected.**

- Holding the page reads instead of the other client: the reply's truncation waits for a held page.
- Failing the page reads after 5 s: it sends `SIGBUS` where a longer wait loses nothing.
- No timeout for an unknown thread: the probe can queue behind a call that waits for a page, which waits for the changing client.
  `/proc` ends that cycle for a visible thread. For a mount in a container, it would end in an eviction.

**Tests** in `test_mount_delayed_threads.py`: `test_delayed_reply_discards_no_store[fchown-store_during_starvation-False]` and
`test_delayed_reply_outside_the_pid_namespace_restores_no_old_size[1]` failed before.

**What remains.** The wait ends after 5 s if the thread is both unknown and starved (an expected failure of the second test), or if nothing leads the probe to the file.

**Cost.** A thread that starves inside its call blocks other clients' changes of that file, and after 12 s under a page grant, or else 60 s, its mount is evicted.
A probe takes about five requests; a visible thread causes one only after 12 ms.

## An update during the mount's own truncation or copy

While `FUSE_I_SIZE_UNSTABLE` is set, the kernel ignores all other attributes, so another client's truncation or `chown` stayed uncached until the next `stat`.
The reply to a copy could also raise the size after such a truncation. In both cases the mount now repeats the refresh once a probe has the lock.
`test_change_during_an_extending_copy_reaches_its_kernel` failed before.

The old values remain for the milliseconds between the call's return and that refresh. Neither call can wait for it: the copy's reply has no attributes
and is its last request, and the copy may itself wait for the other client (`unanswered-kernel-updates.md`).

## The tests' own races

Independent readers, also models, found that these tests slept to reach their race, and passed if they missed it. One rename test always missed it, because the
delayed reply was that of a getattr. They now wait for the request in the caller's kernel stack, and fail if the thread ran too early.
