# Python's exit ignored Ctrl-C beside a daemon thread

**Found by** an independent test of the library's fixes, by a model, in an outage of the metadata servers.

**Cause.** The exit handler closed a buffered file whose lock a waiting daemon thread held. CPython's wait for that lock ignores signals.

**Fix.** If a call is in progress, another daemon thread closes the files, and the handler waits for that thread. An interpreter
that starts no thread in an exit handler, such as Python 3.12, behaves as before.

**Test.** `test_interrupt_ends_an_exit_that_waits_for_a_daemon_thread`. **Cost.** None.
