# One damaged etcd database lost files

**Found by** an independent test of the operator's tools, by a model. It flipped one bit of a shard's manifest in the database of
one of five etcd members. After some starts, files were missing, also once that disk was replaced.

**Cause.** etcd has checksums in its log, but not in its database. A new map leader read the whole state from one random member, acted on
it, and wrote it to all five.

**Fix.** Each read counts only once a second member returns the same entries at the same revision. An independent test of
that fix, by a model, showed that snapshots copy the damage to restarted members, which then agree. So each value also has a checksum.
After a mismatch the map server exits, and the operator restores the map from the storage nodes. A value of an earlier release has
no checksum until it is rewritten.

**Test.** `EtcdStoreTest.NeverReturnsTheValueOfOneDamagedMember` and `test_damage_on_every_member_is_refused_and_restored` fail without the fix.

**Cost.** A second read at each election and in each candidate's poll. A map server that reaches only one member cannot become the leader.
