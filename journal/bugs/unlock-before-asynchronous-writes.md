# An unlock overtook the library's asynchronous writes

**Found by** an independent test of the C library, by a model.

**Symptom.** After a lock, 200 calls of `epochfs_write_async` and `epochfs_close`, those writes overwrote the update of the lock's next holder.

**Cause.** An unlock waited only for the changes of killed or interrupted callers.

**Fix.** An asynchronous write counts as such a change, because its caller has returned too.

**Cost.** An unlock waits for the client's earlier asynchronous writes to any file. **Test.** `test_unlock_waits_for_asynchronous_writes`.
