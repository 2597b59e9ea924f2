# A dead client was not evicted while its server refused others

**Found by** an independent test of an earlier fix, by a model. The other two symptoms showed in the simulator while this was fixed.

**Symptom.** With a limit of 256 descriptors and 130 clients, a read of a killed mount's file waited for as long as any client was refused. Shards also failed over
because "clients cannot reach its server", to a server with the same limit. And live clients were still evicted once connections of servers had used up the reserve.

**Cause.** A refusal closed the connection before the caller had said who it was. So the shard could only spare all clients or none, and a refused probe looked like a silent server.
With every descriptor in use, the server accepted nothing, refused nobody and therefore evicted.

**Rule.** A client is evicted only for its own silence, and an attempt to connect is no silence.

**Fix.** A caller sends its identity together with the end of its handshake, in every release. The server now reads that before it closes the connection, and spares those instances for 10 s.
If the first request is a probe, it is answered, and `status` names the limit instead. A server or administrator that would take one of the last descriptors replaces the newest client.
If none is free all the same, as after the limit was lowered, the shard evicts nobody.

**Rejected.** Sparing the sessions that have not reconnected since a takeover: a dead client would then block without a bound after a failover, and a live one whose connection broke would be evicted.

**Cost.** A shard no longer leaves a server whose limit is lower than that of the others.

**Tests.** `RefusingServerTest`, `ClientThatASuccessorRefusesIsNotEvicted` and `test_dead_writer_is_evicted_while_its_server_refuses_clients`.
