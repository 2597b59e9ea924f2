# The loss of one host stopped the shards

**Found by** an independent test of [the protection against a rollback of etcd](rollback-of-etcd-deletes-replicas.md), by a model. No release had the bug.

**Symptom.** In three racks with three storage nodes on each host, the host with the map leader and the lowest node ids was killed. Shards stayed in recovery until an operator acted.

**Cause.** A new leader waited for all but two of the recorded mirrors. With fewer than five failure domains, or with spares, three mirrors can share one or two hosts.
The tests had five domains, or one node on each host.

**Rule.** A quorum counts failure domains, not nodes. Two hosts are in at most two domains.

**Fix.** `MirrorWriter` verifies a leader once the mirrors that have not answered are in at most two domains. So that the two quorums still intersect, a commit
that a shard relies on needs copies in three domains, and a spare comes from a domain that has no working mirror. Mirrors in fewer than three domains are not recorded.

| Rejected option | Why |
| --- | --- |
| Spread the five mirrors evenly | Two of three or four domains still hold three of them |
| Count domains only in the verification | Three copies on one host would let a leader that lacks the commit be verified |
| Wait for a third domain in which every node fails its puts | One full or slow domain would stop journal segments. Two domains then suffice |

**Cost.** With three failure domains, a commit waits up to 0.5 s once for a slow mirror that is the only one in its domain, and the mirrors of one domain can verify a leader.

**Tests.** `MirrorDomainTest`.
