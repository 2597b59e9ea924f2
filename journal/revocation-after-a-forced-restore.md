# A forced restore made revoked keys active

**Found by** a model that listed the known limits of the keys. **Symptom:** after `map restore --force` from a backup, without a
copy on any storage node, a key that was revoked after the backup worked again.

**Cause.** Only etcd and the mirrors recorded revocations.

**Fix.** If three or more nodes supply no current copy, the restore revokes every named key and prints their count. `--keep-keys` omits that.
A shared key cannot be created again, so revoking it as a precaution would end its use for good. Instead every storage node and metadata
server stores the revoked shared keys in `map-summary`, and the map service commits them again with that server's start.

**Limit.** A shared key works until one server starts that was running at or after its revocation.

**Test.** `test_keys_after_forced_restore.py`. **Cost:** after such a restore, each host with a named key needs a new key file.
