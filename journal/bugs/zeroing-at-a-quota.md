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

## Not fixed: page reads at the quota

An independent test of the fix, by a model, noticed that `sendfile` and stores beside hole punches had mostly succeeded at an exceeded quota, and now failed.
The table shows one run of 2.5 s each, on a sparse file that is open with `O_RDWR`.

| Beside | Call | Before the fix (98ccfb7) | After |
| --- | --- | --- | --- |
| Nothing | `sendfile` | 225 of 225 `EDQUOT` | 263 of 263 |
| Nothing | A store, or a load from an `O_RDONLY` mapping | `SIGBUS` | `SIGBUS` |
| Hole punches and remote reads | `sendfile` | 4 of 35 `EDQUOT` | 79 of 79 |
| Hole punches and remote reads | A store | 79 succeeded | `SIGBUS` |

So the refusal is older. By reading the code, those successes were page reads that a release admitted without a reservation, whose stores could exceed the quota.
Exempting a reader without a writable mapping would allow that too, since another process can store to its page. Reserving only for pages with holes
would help other pages, and was not built. `test_page_reads_of_a_writable_sparse_file_succeed_at_the_quota` is an expected failure.

## Not fixed: continuous truncations

A truncation in the last pass of a release still relies on a grant that does not wait for it. A further wait without an eviction helps only if no page read
arrives, and the loss needs such a read: the zeroing blocks on its page, so the mount must answer it. That page then needs an eviction, whose writeback the next
truncation defers until its own reply. So each pass can cause another one. This is from reading the code; no run has shown the loss.
