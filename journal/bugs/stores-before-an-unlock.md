# An eviction discarded SQLite's WAL index, and with it committed transactions

**Found by** an independent test of the clients, by a model.

**Symptom.** A process committed in WAL mode and stayed idle. Its mount was evicted or killed while another client had the database open.
All 10 commits were lost. After 30 commits that passed a checkpoint, the other client's next insert destroyed the file.

**Cause.** SQLite publishes a commit by stores to its `-shm` mapping and an unlock, and never syncs that file. The dirty pages stayed
in the mount's kernel, so the other client saw an old index with a valid checksum.

**Fix.** An unlock first writes back the file's dirty pages. So does a request for a shared lock, which can be a downgrade. That also covers
read marks, checkpoints and the restart of the WAL, whose stores precede the unlock of other bytes of that file. For `close`, the kernel already did it.

**What remained in 0.2.0:** a fault between the store and the end of the unlock, and an unlock on a full pool, which wrote nothing back.
Failing the other clients' mappings was rejected then, because it kills healthy processes. [Lost locks](../lost-locks.md) ends both.

**Test.** Five cases of `test_mount_stores_under_locks.py` failed before. The other three guard `close`, a full pool and a quota.

**Cost.** One durable write per unlock with dirty pages. With only clean pages, it is two `sync_file_range` calls and no request to a server;
without loaded pages, nothing. Six alternating runs of 1,000 statements, with one mount and a cluster on tmpfs:

| Per second | Before | After |
| --- | --- | --- |
| Commits | 55; 71; 76; 51; 107; 63 | 39; 64; 51; 83; 47; 48 |
| Reads | 269; 417; 257; 331; 465; 471 | 210; 420; 362; 370; 254; 359 |

Other tests overloaded the 32 cores, with a load average near 100, so these are noisy.
