# The request of a killed caller outlived its locks and its file

**Found by** an independent test of mounts with killed processes, by a model.

**Symptoms.** A lock holder was killed during a slow write. The next holder, on another mount, wrote and synced, and the dead
process's write then overwrote that: 8 of 20 rounds with one storage node paused for 0.6 s. And killing a process during a write
to a mapped file aborted the mount, with `std::out_of_range` in `KernelSizes`.

**Cause.** A killed caller gets its answer after 100 ms, while the handler continues. The kernel then flushes and releases the file,
which removed the locks and the mount's state of the open file under the running handler. An interrupted library call has the same shape.

**Fix.** Two rules restore what the kernel guarantees for a call that it waits for.

- An unlock or downgrade waits for every mutation of the client that was abandoned before it, on any file, because a lock file
  commonly protects other files. Meanwhile the client does not answer the shard's check of that lock, so a nonblocking request
  elsewhere waits. The first version did answer, and an independent test of it got `EAGAIN` for 11 s after a `close`.
- A release waits for the abandoned requests that carry its handle. It queues its unlocks first: the first version did not, and
  the same test saw the next `open` inherit the dead process's OFD lock, because the kernel reuses the owner's id.

Waiting for all writes in flight on the file was rejected: it misses lock files, and it would keep a `flock` after an ordinary `close`.

**Tests.** `test_mount_killed_callers.py`; three cases fail on 7726553, and the two others on that first version.

**Cost.** While an abandoned mutation waits for a failed server, so do that client's unlocks, and the exit of a process with `fcntl` locks.
