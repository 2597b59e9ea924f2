# `EDQUOT` in an empty tree after an unlink and a failover

**Found by** an independent test of quotas, by a model.

**Symptom.** The server of an inode was killed right after its unlink in another shard's directory. One in four later writes got `EDQUOT`.

**Cause.** The successor had the removal only as prepared, and counted the file. Only the rounds of user quotas applied the decisions first.

**Fix.** Every round does. **Test.** `UnlinkOnAnotherShardFreesTheQuotaThroughAFailover`. **Cost.** One request per prepared operation in a round.
