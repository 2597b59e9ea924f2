# A process aborted when it could not start a worker thread

**Found by** an independent review of the runtime, by a model, and shown in a cgroup with `pids.max`.

**Cause.** Worker pools and host name lookups start threads on demand, and nothing caught the exception of `std::thread`.

**Fix.** The pool's existing threads take the job, and a timer tries to start another every 100 ms while jobs wait. A lookup fails with a transient error.
A pool without any thread waits until the limit allows one. RocksDB starts its own threads when it opens a database, which this does not cover.

**Cost.** None. **Tests.** `ThreadLimitTest`.
