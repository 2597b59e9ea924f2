# A server that reached no member of one group kept its shard

**Found by** an independent test of partial network faults, by a model.

**Symptom.** With 15 storage domains, a dead writer's file stayed unreadable for as long as its shard's server could not reach the file's three nodes. `status` named no link.

**Cause.** The server's probe samples six domains, which rarely include all three.

**Fix.** The server also pings each node whose calls are late or time out, until it answers. While three are silent that include every available member of a group,
the storage probe fails, so the existing rule moves the shard and names the server. Probing every node was rejected for its cost at thousands of nodes.

**Limit.** Coded groups are not checked. With the dead writer's lease, the file was readable after 28 s.

**Cost.** At most one ping, on a new connection, every 2 s for each late node.

**Test.** `ShardLeavesAServerThatReachesNoMemberOfOneGroup`.
