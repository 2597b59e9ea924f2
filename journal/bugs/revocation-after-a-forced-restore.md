# A forced restore made revoked keys active

**Found by** a model that listed the known limits of the keys. **Symptom:** after `map restore --force` from a backup, without a
copy on any storage node, a key that was revoked after the backup worked again.

**Cause.** Only etcd and the mirrors recorded revocations.

**Fix.** If three or more nodes supply no current copy, the restore revokes every named key and prints their count. `--keep-keys` omits that.
A shared key cannot be created again, so revoking it as a precaution would end its use for good. Instead every storage node and metadata
server stores the revoked shared keys in `map-summary`, and the map service commits them again with that server's start.

**The interval until that start.** The key first worked until then, also on any server that started without the revocation. From feature level 2 on,
the restore suspends the shared client and consumer keys. Only a storage node with a disk from before the restore ends that: `key revoke` of a shared
key waits for every storage node, but for no stopped metadata server, and an erased node knows nothing. Listing the keys as revoked was rejected, because
the servers would store that for good. Deriving the state from the nodes' starts was too: it would return once all those nodes have been replaced.

**Test.** `test_keys_after_forced_restore.py`. **Cost:** after such a restore, each host with a named key needs a new key file.
