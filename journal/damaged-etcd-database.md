# One damaged etcd database lost files

**Found by** an independent test of the operator's tools, by a model. It flipped one bit of a shard's manifest in the database of
one of five etcd members. After some starts, files were missing, also once that disk was replaced.

**Cause.** etcd has checksums in its log, but not in its database. A new map leader read the whole state from one random member, acted on
it, and wrote it to all five.

**Fix.** Each read counts only once a second member returns the same entries at the same revision. Checksums in the values were
rejected: they miss a damaged key and the state of earlier releases, and need a new format. A cluster with one etcd member has no check.

**Test.** `EtcdStoreTest.NeverReturnsTheValueOfOneDamagedMember` fails without the fix.

**Cost.** A second read at each election and in each candidate's poll. A map server that reaches only one member cannot become the leader.
