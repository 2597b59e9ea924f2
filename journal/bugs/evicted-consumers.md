# A blocklisted consumer kept running, and the servers took it for gone

**Found by** two independent tests of the operator's tools, by models.

**Cause.** A client rejoins after its instance is blocklisted, but a consumer continues under its old id. Three places read the blocklist as proof that it had ended.

| Symptom | Fix | Test |
| --- | --- | --- |
| After `map restore`, `key list` counted no user of an indexer's key, so the manual advised revoking it | A relay lists a blocklisted consumer while it polls | `test_key_list_counts_a_consumer_that_outlives_a_restore` |
| After `map restore`, a second process took a running consumer's name, and released its unread records | A takeover restores each holder's lease | `BlocklistedInstanceKeepsItsLeaseAcrossFailover` |
| A consumer of 0.2.0 that `cluster upgrade` had evicted misread later records, and corrupted its index | A read names its feature level. A reader without the cluster's gets an error if it was blocklisted when the level was raised | `BlocklistedReaderOfAnEarlierReleaseGetsNoRecord` |

Refusing every blocklisted consumer was rejected, because it would stop all of them at each restore. Rejoining under a new id would not help an old program.

The first fix refused every blocklisted reader without a level. A consumer of 0.3.0 sends the same requests as one of 0.2.0, so it failed after any eviction or restore.
Registration and the upgrade check every instance that is not blocklisted then, so the map now keeps the blocklist of that moment, and only those readers are refused
(`ReaderThatTheUpgradeHasCheckedOutlivesAnEviction`). Asking the relays for the reader's description was rejected, because a reader is absent while it changes its relay.

**Cost.** After a failover, the successor of a consumer that has ended waits up to 4 s once. A map snapshot has one more copy of that blocklist's ranges. A map leader
of 0.3.0 neither records nor keeps them, so it fences no consumer, as before. A consumer of 0.3.0 that was evicted before the upgrade must be restarted. An index that 0.2.0 has corrupted must be built again.
