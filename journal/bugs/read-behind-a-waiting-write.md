# A read waits behind a write that had no group

**Found by** a model, in a check whose record is only the README's entry.

**Symptom.** With one node dead and too few others with space, a write waits for the repair delay. So did each read of its file by another client.

**Cause.** The reader revokes the writer's stream, and a stream closed only after its writes had ended.

The write itself must wait, because an earlier `ENOSPC` would be [wrong during a restart](enospc-during-a-rolling-restart.md).

**Failed attempt** (5fc1f43). A close that had waited for 1 s cancelled the stream's writes, and `Client::Write` repeated them once a group was writable.
Reads then worked, but an independent test of it, by a model, found two faults that are worse than the wait, so it was reverted:

- An asynchronous write whose handle had been closed meanwhile failed with `EBADF`.
- A cancelled write was applied after later writes of the same handle.

A fix must keep the open file, and queue the file's later changes behind its cancelled writes, in order. It must not repeat the write of a killed
caller, which would follow the changes of the restarted job.

The write's wait is now [limited](../bounded-wait-for-space.md), which also limits the read's.
