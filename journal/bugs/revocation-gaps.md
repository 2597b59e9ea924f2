# Revocations could be undone or evaded

These were known limits of the keys, which a model listed from the documents.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `replace-keys` made a revoked shared key active | A revocation named one fingerprint | The first leader with the new server key revokes the successor |
| Keys that a leaked admin key had created stayed valid | The creator was not recorded | It is, and a revocation includes those keys unless `--keep-created-keys` is passed |
| A restore could lose a revocation that had returned | The wait for mirrors ended after 0.5 s | The command succeeds only once three mirrors have it |

A shared key that an earlier release has already made active again stays active, because hosts may rely on it.

A restore without a mirror [was fixed later](revocation-after-a-forced-restore.md).

Tests: `test_revoking_an_admin_key_revokes_the_keys_that_it_created` and `test_replacing_the_server_key_outdates_every_key`,
which used to expect the active key. `key revoke` reports a failure while fewer than three storage nodes are up,
although the key is revoked.
