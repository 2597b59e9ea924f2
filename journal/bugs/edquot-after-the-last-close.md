# The close of an unlinked file freed its quota too late

**Found by** an independent test of the core, by a model. After the close of a temporary file, 5 of 12 writes to an empty tree got `EDQUOT`.
With a dead client and a failover, all did for 14 s.

**Cause.** The last close reaches the shard in the background. A refusal waited for that only within 1 s of the unlink. After a failover, the shard
also keeps each unlinked file until every client has reported its open files or is evicted.

**Fix.** A refusal waits up to 1 s if each exceeded quota includes an unlinked file. Halfway, it also waits for those clients, if only they
keep such a file and the map service answers. That wait ends after 30 s for all requests together.

An independent test of the first version, by a model, found that it also waited for files in other trees and for files that a live client had open,
for 61 s in an outage of the map service. And the page faults of one file waited 1 s for each of their refusals, in turn: 69 s for eight
processes. A refusal within 1 s of another now waits only 50 ms, unless the number of unlinked files has changed.

**Test.** The last three of `test_quota_changes.py`.

**Cost.** While a tree has an open unlinked file, a first refusal takes 1 s. The faults of 32 processes at a limit then take 14 s instead of 2 to 4 s.
The waits are timed, so a close that needs longer still gives an early `EDQUOT`.
