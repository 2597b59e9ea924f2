# A server accepted a revoked key although its peers refused it

**Found by** a model that listed the known limits of the keys. **Symptom:** a server that reached no map server and no metadata server
accepted a revoked key, even beside storage nodes that had the revocation.

**Cause.** In an outage of the map service, a server asked only the metadata servers for the map.

**Fix.** It also asks up to 16 storage nodes in turn, two a second.

**What cannot be fixed.** Take servers and a client that are cut off from every server with the revocation. They receive the same
messages as in a crash of all those servers, without any revocation. In that crash they must keep serving the client, so they also
serve it in the partition. `key revoke` fails and names them. A lease could make a storage node refuse clients while it reaches no metadata
server either. It was not built: it leaves the case with one metadata server, and a late renewal under overload would close the
connections of every client.

**Tests.** `test_server_learns_a_revocation_from_a_storage_node`. `test_isolated_server_refuses_a_revoked_key` is an expected failure.

**Cost.** In an outage of the map service, each server sends two more requests a second, and opens up to 16 more connections.
