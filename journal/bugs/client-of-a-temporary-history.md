# A client that connected to an emptied etcd was refused after the restore

**Found by** an independent test of the restore, by a model. The refusal of clients of another history had caused it.

**Symptom.** A mount that started before the service halted returned `EACCES` for good after `map restore`.

**Cause.** The client was bound to the history id of its first map, which was the temporary one of the emptied etcd.

**Fix.** A client is bound only once a shard has served one of its requests. Before that it has no inode ids, and rejoins as after an eviction.

**Test.** `test_client_of_an_emptied_etcd_rejoins_after_the_restore` fails without the fix. **Cost.** None.
