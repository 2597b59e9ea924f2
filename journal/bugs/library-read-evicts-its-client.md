# A library's read evicted its own client

**Found by** an independent test of the C library, by a model.

**Symptom.** A read into a shared mapping of a mounted file, or a read of 24 GiB, got the healthy client evicted.

**Cause.** The event loop copied the data into the caller's buffer. The page fault waited for a grant that only this loop could release, and a long copy sent no renewals.

**Rule.** The library's event loop never touches a caller's data buffer.

**Fix.** A blocking read copies on the calling thread, as a write already did. An asynchronous read copies on a worker. The connect starts that thread, because an
independent test of the fix, by a model, saw the first such read wait at the limit on threads (`test_asynchronous_read_completes_at_the_limit_on_threads`).

**Cost.** Two thread wake-ups per asynchronous read. **Test.** `test_read_into_a_mapping_that_needs_the_clients_grant`.
