# A mount of an earlier cluster truncated the files of its successor

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A cluster was erased and created again with the same keys, or all its disks were restored from a cold backup. A mount
that had stayed worked on, and `ftruncate` on its old descriptors emptied unrelated files.

**Cause.** Instance ids, epochs and inode numbers repeat, and a ticket depends only on the key and the id.

**Fix.** A shard refuses the session of a client with another history id. It also refuses one that has seen, from another activation, a journal
offset beyond this activation's start, unless a rollback is recorded. An activation is named by its wall time, because a restored cluster repeats
epochs. The client then stops for good, with `EACCES`. It must not rejoin as after an eviction: a kernel keeps the inode numbers of
directories. An evicted client likewise rejoins only its own history id.

**Limits, by reading.** A restored copy has the same history id. It accepts an old client that first reaches a shard after a failover at a higher
journal offset, or whose id the copy has issued and blocklisted by then. That eviction ends only its open files. A client that had a stream
open can send appends to storage nodes until it has reached a shard.

**Test.** `test_client_of_another_history.py`. **Cost.** 18 bytes in a request to open a session.
