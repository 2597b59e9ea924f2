# An unlock overtook the library's asynchronous writes

**Found by** an independent test of the C library, by a model.

**Symptom.** After a lock, 200 calls of `epochfs_write_async` and `epochfs_close`, those writes overwrote the update of the lock's next holder.

**Cause.** An unlock waited only for the changes of killed or interrupted callers.

**Fix.** An unlock also waits for the earlier asynchronous writes of its own handle, as an open file description lock does on Linux.

The first fix counted them as abandoned changes, for which every unlock of the client waits. An independent test of it, by a model, then saw a shared lock of an unrelated
file wait 12 s for a write that waited for a paused client.

**Cost.** None. **Tests.** `test_unlock_waits_for_asynchronous_writes` and `test_waiting_asynchronous_write_delays_no_lock_of_another_file`.
