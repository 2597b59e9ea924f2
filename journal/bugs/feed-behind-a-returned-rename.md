# The feed lagged a cross-shard rename that had returned

**Found by** independent tests of the feed and of the index, by models.

**Symptoms.** With packet loss between shards, the close after a rename had the old path, so `--under` omitted it. If the target's server
was killed directly after a rename, `feed index --until-current` succeeded with the file under neither name.

**Cause.** An operation returns at its coordinator's decision. Locks hide the participants' delay from other requests, but stream
commits and feed reads ignore those locks. A commit must not wait for them: an undecided transaction may be waiting for its client.

**Fix.** These requests first ask the coordinators once, and apply what is decided (`PreparedLocks::ApplyDecisions`). An undecided
transaction has not returned, so it can be ignored.

**Tests.** The four `RecordContentTest` cases with `ReturnedRename` in their names.

**Cost.** While a coordinator is unreachable, a commit of the renamed file and a reader's first request to a participant wait.
