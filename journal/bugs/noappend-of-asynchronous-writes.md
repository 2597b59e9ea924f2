# `RWF_NOAPPEND` appended with AIO and io_uring

**Found by** a model's audit. On an `O_APPEND` descriptor, such a write at a former end of the file went to the current end.

**Cause.** Its request equals that of an append which took its offset just before another client's.

**Fix.** The mount reads the `iocb`s of the caller's `io_submit`, or its io_uring queues. It appends only if it finds a write there, and none with
`RWF_NOAPPEND` at that offset. Any other write is applied if its offset is the end, and otherwise fails with `EINTR`. An entry cannot be matched to
a request with certainty, so it never justifies an overwrite.

**Test.** `test_rwf_noappend_at_a_former_end_does_not_append`; all three cases failed before.

**Cost.** An asynchronous append to a shared file reads its caller's memory on a worker. It can fail with `EINTR` if the program has reused its queue entry.

**What remains.** A caller that cannot be inspected, and an io_uring entry that was reused while the queue has other writes to the file.

## The checker

It accepted every `EINTR` and `ESTALE` of an AIO write (found by the same audit). It now requires another client's earlier change of that file, or an
eviction. An append also needs a change that overlapped one of its mount's calls, or an earlier failure. `ESTALE` needs an append after an `EINTR`.
Test: `test_only_an_aio_write_at_a_former_end_may_be_refused`.
