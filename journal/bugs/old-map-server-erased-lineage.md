# A map server of 7726553 erased the lineage

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A map server that had not been upgraded won an election. The next leader halted with a false `etcd_state_lost`.

**Cause.** The head record and the map gained fields, but kept version 2. The old leader rewrote the head without them.

**Fix.** The head has version 3. Map backups had the same mistake, and have version 2. A map delta keeps version 2: it is read only
through the head, a backup or RPC protocol 3.

An old server that refuses the state acquires the leader record again at once, which looked like a renewal. A repeated
acquisition by one server now does not extend the other candidates' timeout.

**Other formats.** Shard data already had a new version. An old process refuses the new form of `server.key`. Feed archive blocks
gained a field, but are read only through RPC protocol 3.

**Tests.** `test_downgrade.py` and `LeadershipTest.ServerThatAcquiresRepeatedlyWithoutLeadingIsReplaced`.
**Cost:** an election that an old server wins takes at least 4 s longer.
