# Stale entries, times and groups on a mount

[Directory timeouts](directory-timeouts.md) have since returned, with a watchdog for the stopped mount.

## Found by

The audit and the protocol review by models; `directory-cache.md` and `protocol-review.md` listed them as remaining.

## How it showed

- While a mount was stopped, its kernel answered `stat` and path walks from its cache for 250 ms after a reply's thread
  had run, even after the eviction.
- `stat` showed a directory's times and link count up to 250 ms late.
- By reading: a `stat` could be taken for the permission check of an ancestor, and return old times, if two renames
  had made its directory an ancestor of its path.
- `fchown` to a group that the thread had gained in the last second gave `ESTALE`.

## Cause

The first three were the price of the kernel's timeouts. A timeout starts when the calling thread runs, and only a
running mount can end it early. The groups were cached, and `ESTALE` restarts only calls by path.

## Fix

No reply has a timeout. That removed the entry leases, their receipts and the files' attribute timeout.

A directory's getattr is exact unless `/proc` shows that it is a permission check: a call that returns no attributes,
or a `stat` of a path below the directory. The latter no longer counts if the thread has just looked up the path's last
name, which excludes the two renames. A `TIMES` grant now answers an exact query too.

An independent test by a model then found a regression: `fstat` of a directory that had replaced its own parent stayed stale. The
check walked the kernel's outdated name, and met `ENOENT` before it saw that the path was empty. It now rejects such paths first
(`test_link_count_is_current_after_a_directory_has_replaced_its_parent`).

Requests whose result depends on the groups, and that a descriptor can cause, read the groups again.

Not built: fetch exact times for every getattr. Each path walk would then call the root's shard.

## Tests

`test_mount_leases.py`: `test_kernel_answers_nothing_while_its_mount_is_stopped`, `test_link_count_of_a_directory_is_current`
and `test_directory_times_include_the_observed_changes[none]`. `test_mount_permissions.py`:
`test_call_by_descriptor_uses_a_group_that_was_just_gained`. All four failed before. The two renames were never reproduced.

## Cost

`directory-cache.md` measured this design: 139 kernel requests per file of the main job instead of 34, and 3.4 ms of
the mount's CPU time instead of 2.2. It was not measured again. A mount without ptrace access also calls the shard for
each directory of each path walk, unless it has `COMPLETE` or `TIMES`.
