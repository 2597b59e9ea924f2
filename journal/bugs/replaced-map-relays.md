# Clients hung after all their metadata servers were replaced

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Both metadata servers died, and a new one was added at another address. `status` was `ok` and new clients
worked, but running clients and feed readers blocked forever.

**Cause.** A client asked only the relays of its registration and of its own, outdated map for a newer map.

**Fix.** While no relay answers, a follower fetches the map from the map service every 10 s.

**Test.** `MapFollowerTest.ClientFindsANewRelayAfterAllKnownOnesHaveFailed`.

**Cost.** During an outage of all metadata servers, each map server gets one request per client every 10 s.
