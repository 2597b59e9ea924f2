# A read waited behind a write that had no group

**Found by** a model, in a check whose record is only the README's entry.

**Symptom.** With one node dead and too few others with space, a write waits for the repair delay. So did each read of its file by another client.

**Cause.** The reader revokes the writer's stream, and a stream closed only after its writes had ended.

**Fix.** If a stream's close has waited for 1 s and the map has no writable data group, its pending writes are cancelled as after `ENOSPC`.
`Client::Write` repeats such a write once a group is writable or the pool is full. It does not if the caller was killed or interrupted
meanwhile: the write would then follow the changes of, say, the restarted job.

**Unchanged.** The write itself still waits, because an earlier `ENOSPC` would be [wrong during a restart](enospc-during-a-rolling-restart.md).
A page stream is not cancelled, because its writebacks need the grant.

**Tests.** `test_write_without_a_group.py`. Without the fix, the other client's call times out.

**Cost.** The part of a write that was already sent is sent again.
