# `df -i` counted removed directories that had a quota

**Found by** an independent test of quotas, by a model.

**Symptom.** An empty tree showed 10 used inodes until `quota list` ran.

**Cause.** Each nested quota counted as one file, and the authority forgets a quota only when it is asked.

**Fix.** With its usage, each shard names the quotas whose directory it no longer has, and those do not count.

**Test.** `RemovedDirectoryWithAQuotaIsNotCounted`. **Cost.** One inode read per nested quota and collection.
