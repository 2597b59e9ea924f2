# A write from a mapping after a truncation evicted healthy mounts

**Found by** an independent test of the clients, by a model. A thread truncated a mapped file, and then wrote to it from a mapping whose page needed another mount's
page grant. The mounts deadlocked for 12 s, and were evicted.

**Cause.** A grant's release waits until the last truncation has zeroed its pages. The proofs were an interruptible sleep, CPU time, a later request, or the lock probe.
A write faults in its buffer under the inode lock, in an uninterruptible sleep and before its first request, so it gave none of them. A visible thread had no timeout.

**Fix.** It is also a proof if `/proc` shows the thread in a read, a write or a page fault of its program. Without ptrace access, or if the thread waits for the lock
behind another thread's such write, the wait ends after 5 s of uninterruptible sleep. A starved thread is runnable, so it still has no timeout.

**Test.** `test_mount_writes_from_mappings.py`; both cases failed before.

**Cost.** Such a write still takes 0.5 s, for which the release waits for the inode lock, or 5.5 s with the timeout. If the zeroing itself waits that long for a page read, the
release goes on to drop the pages, which waits for the same read. Only a thread that then starves could zero another client's write.
