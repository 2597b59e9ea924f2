# fsspec took an interrupted query for a missing file

**Found by** an independent test of the libraries, by a model.

**Symptom.** After a suspension of 16 s, a recursive `get` succeeded without copying any file. Ctrl-C during a failover made `exists`
return False, so `touch(truncate=False)` emptied the file. `put`, `copy` and `rm` outlasted a signal handler's `TimeoutError`.

**Cause.** An eviction failed each query in progress with `EIO`. fsspec's `exists`, `isfile`, `isdir` and `walk` discard errors.
A shell's pattern on a mount does the same. `TaskBatch` recognized an interruption by its class.

**Fix.** A query without a file handle is repeated on the next instance. The adapter discards only errors about the path.
`TaskBatch` waits only after the error of a task or a call. fsspec's mapper still discards errors in `clear` and `del`; that class is not ours.

**Tests.** `FileIoTest.PathQueryContinuesAfterAnEviction`, `test_fsspec_raises_the_error_of_a_signal_handler`.

**Cost.** Such a query waits until the client has rejoined, as a new one does.
