# The documented migration opened a group's directory

**Found by** a model that followed the manual. After the set-up of `docs/sharing.md`, its `copy-tree` turned the group's directory from 2770 with ACLs into the source's `0755 root:root`.

**Cause.** The procedure named that directory as the destination, which gets the source's attributes, as with `cp -aT` and rsync.

**Fix.** The procedure copies to a new directory inside it. Keeping an existing root's attributes would break a resumed copy and the restore of a snapshot.

**Test.** `test_migration_of_the_manual_keeps_the_permissions_of_the_group_directory` runs the manual's commands.
