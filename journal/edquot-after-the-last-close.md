# The close of an unlinked file freed its quota too late

**Found by** an independent test of the core, by a model. After the close of a temporary file, 5 of 12 writes to an empty tree got `EDQUOT`.
With a dead client and a failover, all did for 14 s.

**Cause.** The last close reaches the shard in the background. A refusal waited for that only within 1 s of the unlink. After a failover, the shard
also keeps each unlinked file until every client has reported its open files or is evicted.

**Fix.** A refusal waits up to 1 s whenever the tree has an unlinked file. Halfway, it also waits for those clients. That wait ends after 60 s
for all requests together, because an outage of the map service prevents the eviction.

**Test.** `test_close_of_an_unlinked_file_frees_its_quota`.

**Cost.** While a tree has an open unlinked file, each refusal takes 1 s. The wait is timed, so a close that needs longer still gives an early `EDQUOT`.
