# A server that was cut off from the map service accepted a revoked key

**Found by** an audit of the promises, by a model. **Symptom:** `key revoke` succeeded while such a server still served the key.

**Cause.** The command waited only for servers that are up, and a cut-off or paused server is down. Such a server asked a relay for
the map only if a request named a newer epoch, which the revoked client has no reason to do.

**Fix.** A server whose long poll of the map service fails also fetches the map from the metadata servers. The command waits for every
server that is not declared lost, names those that have not confirmed, and fails after 60 s. A refused connection counts as a stopped
process, which needs a map before it accepts a named key. A storage node that has never seen any key accepts a shared key without a
map, so for a shared key the command waits for stopped storage nodes too.

**Rejected:** a lease after which a cut-off server refuses every client. Files must stay readable in an outage of the map service.

**Limits.** A server that reaches no other server cannot learn of the revocation; the command then reports that. A firewall that answers
the command with resets makes such a server look stopped.

**Tests.** `test_revocation_waits_for_servers_that_are_down_but_running` and
`MapFollowerTest.ServerThatIsCutOffFromTheMapServiceGetsTheMapFromARelay`.

**Cost.** With a dead host, the command fails until its servers are declared lost or removed, although the others refuse the key. In an
outage of the map service, each server sends a few more requests a second.
