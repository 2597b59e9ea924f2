# `SIGBUS` for lost stores could reach another process

**Found by** a model's [inventory of the mount's accesses to its callers](../caller-access.md). No run has shown it.

**Cause.** After a failed writeback, a worker searches all processes for the mapping, and the event loop signalled each by its id, as root. The id could have been reused in between.

**Fix.** The search reads the inode number of a pidfd before the mappings, and the signal goes through a pidfd with that number. It costs one more `pidfd_open` for each process in that search.

**Test.** `SignalForAnEarlierProcessWithTheSameIdIsNotSent`.
