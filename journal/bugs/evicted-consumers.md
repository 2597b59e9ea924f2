# A blocklisted consumer kept running, and the servers took it for gone

**Found by** two independent tests of the operator's tools, by models.

**Cause.** A client rejoins after its instance is blocklisted, but a consumer continues under its old id. Three places read the blocklist as proof that it had ended.

| Symptom | Fix | Test |
| --- | --- | --- |
| After `map restore`, `key list` counted no user of an indexer's key, so the manual advised revoking it | A relay lists a blocklisted consumer while it polls | `test_key_list_counts_a_consumer_that_outlives_a_restore` |
| After `map restore`, a second process took a running consumer's name, and released its unread records | A takeover restores each holder's lease | `BlocklistedInstanceKeepsItsLeaseAcrossFailover` |
| A consumer of 0.2.0 that `cluster upgrade` had evicted misread later records, and corrupted its index | A read names its feature level. A blocklisted reader without the cluster's gets an error | `BlocklistedReaderOfAnEarlierReleaseGetsNoRecord` |

Refusing every blocklisted consumer was rejected, because it would stop all of them at each restore. Rejoining under a new id would not help an old program.

**Cost.** After a failover, the successor of a consumer that has ended waits up to 4 s once. A consumer of 0.3.0 sends the same requests as one of 0.2.0, so
at level 2 it must be restarted after an eviction or a restore. An index that 0.2.0 has corrupted must be built again.
