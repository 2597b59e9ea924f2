# A truncation waited for a purge that had no space

**Found by** an independent review of the metadata server, by a model.

**Symptom.** A snapshot had a file with many extents, and the shard's checkpoints were refused. One large truncation succeeded. The
next one neither succeeded nor failed until the snapshot was deleted.

**Cause.** A file has one `removed_range`, so a second large removal waits for the purge of the first. That purge needed undo rows,
and was refused. Each refusal also delayed the next page of every other file by 1 s.

**Rule.** A request that can be refused does not wait for work that has been refused.

**Fix.** `ExtentPurger` remembers the refused files and retries them once a second, apart from the others. A large truncation or hole of
such a file gives `ENOSPC`. A clone into a file with a `removed_range` asks for its space before it waits.

**Rejected.** Admitting the purge would use the journal's last reserve, without which the snapshot cannot be deleted.

**Remains.** The commit of an acknowledged write cannot be refused. If it overlaps the range, it still waits for the space. That takes a
stream that has segments with free space while the checkpoints have none.

**Test.** `RefusedCheckpointTest.RemovalBehindARefusedPurgeFailsInsteadOfWaiting`.
