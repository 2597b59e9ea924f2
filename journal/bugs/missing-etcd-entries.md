# A missing or outdated etcd entry passed the checksums

**Found by** a review of the [checksums of values](damaged-etcd-database.md), by a model.

**Symptom.** With a shard's manifest deleted from etcd or replaced by its previous revision, which is what damage to its key does, a map
server became the leader. A shard without a manifest starts empty. A value with a damaged checksum tag passed as one of an earlier release.

**Cause.** Each checksum covered one entry, and nothing covered the set of entries.

**Fix.** Every transaction rewrites the key `digest`, the sum of the checksums of all entries, and the head says that it exists. It is
not in the head, because a batch can take several transactions. It covers values of earlier releases from the first commit on.

**Test.** Three new cases of `test_damage_on_every_member_is_refused_and_restored` fail without the fix.

**Cost.** One put of 50 bytes in each transaction.
