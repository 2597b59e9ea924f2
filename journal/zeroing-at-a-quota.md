# At a quota, a hole punch zeroed another client's write

**Found by** the author of `zeroing-after-the-reply.md`, a model, who listed it as a cost. A test then reproduced it on real mounts.

**Symptom.** A mount punched part of a page of a sparse file at its quota. Before the caller ran again, quota was freed, another client wrote to the hole, and a
mapping on the first mount stored to that page. The confirmed write became zero.

**Cause.** The page grant that excludes other clients during the kernel's zeroing also reserves quota for stores. If that failed, the call proceeded without a grant.
A truncation did the same.

**Fix.** The grant of a hole punch or truncation starts even if its reservation fails, and then accepts no pages. Its release must still answer the page reads on which
the zeroing may block. Such a read of a file with `O_RDWR` makes the reservation itself, and fails like any other at the quota.

A full pool does not refuse a page stream, whose opening has no feed record. The exception is the removal of set-ID bits on a full metadata or feed pool.

**Tests.** `test_hole_punch_at_a_quota_zeroes_no_remote_write` failed before. `test_hole_punches_admit_no_store_beyond_the_quota` covers the reads.

**Cost.** At a quota too, other clients wait for the caller's thread.

## Not fixed: continuous truncations

A truncation in the last pass of a release still relies on a grant that does not wait for it. A further wait without an eviction helps only if no page read
arrives, and the loss needs such a read: the zeroing blocks on its page, so the mount must answer it. That page then needs an eviction, whose writeback the next
truncation defers until its own reply. So each pass can cause another one. This is from reading the code; no run has shown the loss.
