# `epochfs_connect` aborted its program at the limit on descriptors

**Found by** an independent test of the C library, by a model.

**Cause.** With one or two free descriptors, the event loop's constructor failed a `CHECK`. At the limit on threads it threw through the C function.

**Fix.** Both connect functions start the loop with a call that returns those errors.

**Cost.** None. **Test.** `test_connect_fails_without_descriptors`.
