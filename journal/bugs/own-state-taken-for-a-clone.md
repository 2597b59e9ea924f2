# The checks for clones refused a cluster's own state

**Found by** an independent test of those checks, by a model.

**An empty namespace.** Forced restores from an older and then a newer backup discarded an intact metadata replica. The takeover after
the first restore took its sequence number from the old manifest, so the replica later looked older than the newer backup.
A takeover's number now also exceeds that of the salvaged replica. Test: `test_restores_from_an_older_and_then_a_newer_backup_keep_the_names`.

**A refused disk.** A removed storage node that crashed during its next start still had its old start id, which the new map entry lacked.
A node that the map does not list now clears that id first. Test: `test_removed_node_starts_after_a_crash_during_its_start`.

**Cost.** None.
