# Closing a Python feed beside a reading thread crashed

**Found by** an independent test of the libraries, by a model: `SIGSEGV` in 20 of 20 runs.

**Cause.** The reading thread took the closed handle's `ValueError` for a signal, and opened a new C reader. The closing thread had
already listed the readers, and freed the feed under the new one.

**Fix.** A `Handle` registers with its parent before it is opened. The parent refuses new calls, waits for those in progress, closes its
children and only then frees itself. A closed reader is never reopened.

**Test.** `test_close_ends_the_iteration_of_another_thread`. **Cost.** None.
