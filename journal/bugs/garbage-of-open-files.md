# Overwritten bytes of an open file kept a pool full

**Found by** the checks, by models, that gave [the open limits](space-open-limits.md).

**Cause.** Compaction skips a file with a stream, and an idle writer keeps its stream until it closes the file.

**Fix.** On a full pool, the compactor revokes the streams of a file with garbage. **Test.** `FullPoolCompactionTest.FreesGarbageOfAnOpenFile`.
**Cost.** That writer opens a new stream afterwards, or is evicted if it does not respond.

**Still open.** The write that fills the pool gets `ENOSPC`, and space returns only seconds later. Waiting instead would need each writer to
know whether any shard can still free space, which was not built. A mapped file is not compacted, because the revocation would drop its pages.
Garbage in the segments that a stream is still writing does not count toward the threshold.
