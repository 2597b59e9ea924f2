# A mirror of an earlier restore halts the service again (open)

**Found by** an independent test of the restore, by a model.

**Symptom.** After a restore, one storage node restarts and stops. etcd loses its data again, and a second restore runs without that node.
When it returns, the service halts with `etcd_state_lost` until a third restore. No data is lost.

**Cause.** Both restores have the same `base_commit_number`, so the second does not supersede the commits that followed the first.

**Rejected fixes, by reading.** Neither was built. Each trades this outage for a loss of data in another rare sequence.

- Adding the clock's offset to the base in every restore. A forced restore from a backup file that predates an earlier restore would then
  supersede everything since that one. Today the returning mirrors halt the service, and their state can be recovered.
- Adding it only without `--force`. The mirror of an unforced restore would then supersede a later forced one from the same copy, and a
  third restore would discard the later changes without asking for `--force`.

Either also needs the offset in each manifest's `change_count`, or a manifest of the first restore would win a merge of records.

**Test.** `test_known_issues_repeated_restore.py`, as an expected failure.
