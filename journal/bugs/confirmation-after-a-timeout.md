# A mount confirmed the update of its kernel after a timeout

## Found by

Independent tests of the mount, the core and the clients, by models. The case with a page grant was found by reading the code.

## How it showed

Another client's change returned while this mount's kernel still had the old size, owner or pages:

| Trigger | Timeout |
| --- | --- |
| A truncation or `chown`, with 10,000 descriptors in the opener, a pause of the mount, or a locked root after another opener | 1 s |
| A truncation under a page grant that the mount's own getattr revoked | 1 s |
| Appends to 64 files with page readers: short copies, `SIGBUS`, and stores lost after `msync` | 1 s |
| A write while a read of another page waited for storage | 5 s |

The same waits stalled appends and truncations beside page reads for up to 5 s, and a store to a mapping for up to 39 s.

## Cause

Each update can block on something that waits for the changing client. A timeout ended those deadlocks, but could not tell
them from a slow or queued worker, and the mount then answered as if the update had happened.

## Fix

A mount answers once the update has taken effect, and no step waits for a page or for the changing client.

- **Raising the size** and **`statx`** store the attributes before they lock a page. So each is complete when it returns or its worker
  blocks on a page, which `wchan` shows. Their pools grow to 1,024 threads. An earlier raise that still waits for a drop is limited to the new size.
- The getattr of that `statx` gets the attributes of the check, without a request to the shard.
- The worker opens the file with `open_by_handle_at`, which needs no directory lock and no search. Without `CAP_DAC_READ_SEARCH`,
  it tries the descriptors of every opener, and then the special name in the root.
- **A drop** that takes over 5 ms is repeated around the page reads in progress, and those read their data again. After three
  repetitions of a read the drop waits for it, since continuous writes would otherwise starve it.

A descriptor that the mount keeps for each open file was rejected: it costs requests at each open, and makes `umount` fail.

## Zeros after the old end

An independent test of the clients also read zeros in place of a new record. A lookup's reply raised the cached size while
the old last page was still cached. The mount now records each page with zeros after the end, and drops it before any larger size reaches the
kernel. A lookup cannot wait for that, so the kernel is made to ignore its attributes.

That was not enough for `utime`, which failed 10 of 10 runs, and waiting for its thread did not help. A setattr reply that changes the size
makes the kernel zero the last page later, by when it has newer bytes. So the size is raised before that reply.

## What remains

- `unanswered-kernel-updates.md` removed the timeouts for a locked root and at the shard.
- If two mounts both truncate, append and read pages through `O_RDWR`, calls still take up to 3 s. The holder of the inode lock
  waits for a held page read, and each release of pages waits 0.5 s for that lock.

## Tests

In `test_mount_open_files.py`, each of which failed before: `test_parallel_truncations_lower_the_cached_sizes`,
`test_truncation_reaches_a_locked_root_after_*`, `test_truncation_under_a_page_grant_lowers_the_cached_size`,
`test_write_drops_the_pages_beside_a_read_that_waits_for_storage`, `test_stores_progress_beside_the_page_reads_of_other_mounts`
and `test_new_size_in_a_reply_exposes_no_zeros_of_the_last_page` (18 of 20 runs).
`test_mount_followed_files.py` has the case of many growing files, and also failed before.

`test_seek_to_the_end_is_exact_after_a_late_size_notification` relied on the timeout. It now expects both truncations to wait.

## Cost

- A slow mount delays other clients' changes of its open files for as long as it needs.
- A page read that overlaps another client's change can be repeated, and a short one up to 64 times instead of 8.
- Lowering a size opens the mount's root, so it needs the root's permissions.
