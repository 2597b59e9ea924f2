# File capabilities and set-ID bits survived a write

**Found by** a review of the code, and reproduced by an independent test of the clients, both by models.

## How it showed

1. `security.capability` survived any user's write. Linux removes it, also for root.
2. With that xattr, a truncation, a copy or `chgrp` by a user gave `EPERM`, and so did `setcap` in a user namespace.
3. The setuid bit survived a user's write if another mount had set it after the open, and root had opened the stream.
4. Setgid without group execute survived a write by a non-member, and a user could not create a whiteout.

## Cause

The kernel removes no privileges before a direct write. The shard removed only mode bits, only when a stream opened,
and for the file's opener. The mount added a check of the mode that it had last reported, which could be outdated.
For other calls the kernel removes the xattr with the caller's credentials, which the shard refused.

## Fix

- Each write checks the file's attributes once it has a stream, with the writer's credentials, and has the shard
  remove what it finds. Those attributes are current: `chmod` already ended other clients' streams, and setting the
  capabilities now does.
- `Attributes.is_capability_xattr_set` spares files with other xattrs that request. Stored inodes of earlier
  versions lack the field, so one with any xattr makes the request once, which adds a `setattr` record.
- The shard removes the xattr with a truncation, a hole or a change of the owner.
- A mount sends the kernel's removal of that xattr as root, because the kernel has checked it.

Reopening the stream for the removal was rejected: a write cannot wait for the release of a mapping's pages.

**Tests.** `test_mount_permissions.py`, from `test_content_change_removes_capabilities` on.

## The feed omitted the removal

An independent test of this fix, by a model, replayed the feed's `xattr` records and kept capabilities that the file had lost.
The shard deleted the xattr within `SetAttributes`, which added only a `setattr` record. The same transaction now adds an `xattr`
record without a value, if the xattr existed. That record is the only cost.
Test: `test_feed_reports_each_implicit_removal_of_capabilities`, which failed before.
