# An added map server stopped the cluster once it was elected

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After the documented addition or a move of a map server, `status` was `ok`. Once that server led, every node was marked
down and no client could connect.

**Cause.** Nodes and clients tried only the addresses that they had read at their start.

**Fix.** A map server that does not lead names the leader's address, from etcd, in its refusal. `MapServiceClient` and `MapFollower` add it
to their lists. The address is in the error's text because an RPC error has no other field. A process still needs one running map server
that it knows.

**Test.** `test_map_server_addition.py` fails without the fix. **Cost:** none.

**Still open:** a process whose known map servers have all moved. A leader could announce itself to the nodes in its map. That was not built:
a clone of the cluster has the same keys and node addresses in its map, so its leader would attract the original's nodes.
