# The Python client closed before other exit handlers

**Found by** an independent test of the clients, by a model. The records of a `logging.MemoryHandler` were lost, with a traceback and exit code 0.

**Cause.** `atexit` runs handlers in reverse order, so the client closed before each one that was registered earlier, such as that of `logging`.

**Fix.** The client closes when CPython releases the handlers, which follows the last of them.

**Test.** `test_earlier_exit_handler_can_write`. **Cost.** None.

**Limit.** The destructor of a global object runs later still, and its write fails with a traceback. Closing after module finalization
would need the modules and threads that the close itself uses.

An independent test of the fix, by a model, found three cases that now differ. Buffered data is lost if an earlier handler calls `os._exit`, as with a local
file, or if a daemon thread holds the result of `gc.get_objects()`. The private `atexit._clear()` closes the client. They are rarer than the old bug, so the fix stays.

[A later change](python-exit-order.md) moved the close after the destructors.
