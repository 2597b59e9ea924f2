# A key that a leaked admin key had created survived its revocation

**Found by** an independent test of the keys, by a model.

**Symptom.** The holder of `alice` created `second`, used it to revoke `alice`, and created `alice` again. The administrator's `key revoke alice` then left `second` active.

**Cause.** Reusing a name passes the old key's keys to its creator, where no revocation of that name reaches them.

**Rule.** No holder of a key can move its descendants out of reach of the revocation of its name.

**Fix.** Unless a shared key or an ancestor reuses the name, an old entry with active descendants stays in the map as `NAME@EPOCH`, and a revocation of `NAME` follows it too.
An earlier release sees an ordinary revoked key. Passing the keys to the new entry was rejected: it needs a second link, or the revocation of `second` misses the new `alice`.
Refusing the reuse was built first, but it stops an administrator from rotating their own key.

**Limit.** Links that 0.3.0 has overwritten are gone. **Cost.** Such an entry counts toward the 20,000 names.

**Test.** `test_reuse_of_a_name_hides_no_key_from_its_revocation`.
