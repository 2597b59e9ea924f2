# An interrupted backup kept its snapshot

**Found by** an independent test of the manual's procedures, by a model.

**Symptom.** After `SIGINT` or `SIGTERM`, the backup script's snapshot remained, and retained data without end.

**Cause.** dash runs no `EXIT` trap when a signal ends it. The trap was also set only after `snapshot create`, which can complete although its command was ended.

**Fix.** The script turns the signals into an exit, and sets the trap first. The name has the process id, so a failed `create` deletes no other run's snapshot.

An independent test of that, by a model, still leaked a snapshot with a signal to the process group: it ended `create`, and the servers completed the snapshot after the `delete`.
Both commands now ignore the signals.

**Cost.** An interrupt waits for them. **Tests.** `test_interrupted_backup_script_deletes_its_snapshot` and `test_signal_to_the_backup_scripts_group_ends_no_snapshot_command`.
