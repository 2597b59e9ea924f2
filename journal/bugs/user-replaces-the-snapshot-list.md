# Any user could replace the snapshots that a backup reads

**Found by** an independent test of the permissions, by a model.

**Symptom.** A user created `/.snapshots/backup-TIME` for the next times. The manual's script then ran `rsync --delete` from that empty directory, erased
its destination and exited with 0. In the same way, a member of a group could choose what the others restored.

**Cause.** A real entry named `.snapshots` hides the list, anyone who may write a directory could create one, and a new root has the mode 1777.

**Rule.** Only those who control a directory decide what its `.snapshots` is.

**Fix.** The shard lets only root and the directory's owner create, link, rename or exchange to that name, whatever release the client has. The owner gains nothing by
it, because the owner can already replace each entry. `/.snapshots/NAME/PATH` depends on nobody but the root's owner.

Existing entries stay reachable. `snapshot create` fails and names the entry if another user's hides the root's list, which also stops copies of the earlier script. The
script now verifies that it reads the list, and the changelog has a command that finds all real entries.

**Rejected.** Reserving the name: trees from other systems and Git repositories have such entries. Letting a snapshot's name win inside a real directory: a symbolic
link evades that, and so do entries that a kernel cached before a rename. Ignoring entries with another owner at each lookup: `cp -a` and `chown -R` pass through that state.

**Cost.** One comparison per new name, and one lookup per `snapshot create`.

**Tests.** `test_only_the_owner_of_a_directory_hides_its_snapshots`, `test_other_user_cannot_replace_a_real_entry`,
`test_create_names_a_users_entry_that_hides_the_snapshots` and `test_backup_script_refuses_the_owners_substitute_for_its_snapshot`.
