# Running clients ignored later writes after a rollback

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After `node accept-loss` had rolled a shard back, a mount with an open file kept reading the lost content, appended at the
lost size, hung in a read, and shared an exclusive lock with another mount.

**Cause.** The shard issued the lost versions again, and the client discarded each reply with a lower version than its cache had.

**Fix.** Each response has the end of the shard's journal. A client reports the highest one when it opens its next session, and the
shard evicts it if a rollback since its last session has discarded that offset.

**Rejected:** blocklisting every instance with the command. It would evict all clients also if the running metadata servers lose nothing,
which is the usual case, and would end the leases of feed consumers.

**Test.** `test_clients_after_a_rollback.py`. **Cost:** up to 12 bytes in each response.
