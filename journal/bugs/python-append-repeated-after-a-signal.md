# Python repeated an append after a signal

**Found by** an independent test of the clients, by a model: a handler raised `TimeoutError(ETIMEDOUT, ...)` during a
flush, and the file held `122` instead of `12`.

**Cause.** `RawFile.write` took every `OSError` with an errno for the call's own failure and stayed open, so the
buffered file flushed again. It also missed an exception at the release of its lock.

**Fix.** The file stays open only if the C function's return value says that the write failed.

**Tests.** The two `..._does_not_repeat_an_append` tests in `test_library_process_events.py`. Both failed before.
