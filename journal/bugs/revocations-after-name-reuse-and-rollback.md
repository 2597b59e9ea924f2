# Two ways to escape a revocation

Found by an independent test of the changes in revocation-gaps.md, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Revoking an admin key missed a descendant, once the name of a key between them had been reused | The new key overwrote the entry that linked them | The keys of an overwritten entry pass to its creator |
| A key was active again after `map restore`, if it was revoked while etcd was rolled back and all five mirrors were late | The restore keeps one branch of the history | It adds the revocations that any mirror of that history has |

Marking a revocation as a commit on which shards rely was rejected: the restore would need `--force`, and still lose it.

Tests: `test_revocation_reaches_keys_whose_creator_was_replaced` and `DiscardedRevocationTest.IsKept`.
A restore parses each mirror's map once more.

A second independent test, by a model, revoked a key and created another with its name on the discarded branch. The new entry hid the
revocation. A restore now also revokes a key if any mirror has a newer key with its name (`DiscardedRevocationTest.IsKeptIfTheNameWasReused`).
