# A library's open ignored `O_DIRECTORY` and a link's trailing slash

Found by an independent comparison of the libraries and mounts with a local disk, by a model.

- `O_DIRECTORY | O_TRUNC` truncated a regular file, because unknown flags were ignored. `O_DIRECTORY`, `O_PATH` and `O_TMPFILE`
  change what is opened, and now give `EINVAL`. Test: `test_unsupported_open_flag_truncates_nothing`.
- `O_CREAT` through a link to `missing/` created a file, because only the caller's path was checked for the slash. It now gives
  `EISDIR`. Test: `test_no_file_is_created_through_a_link_that_ends_with_a_slash`.

Neither has a cost. The same comparison showed two more differences:

- The writeback of a store replaces an mtime that was set after the store. POSIX allows that update at any time until the next `msync`.
- `fstat` of an `O_PATH` descriptor gives the last size that the mount saw, once another client has deleted the file. The kernel sends
  no request for such an open, so the shard cannot keep the inode. This remains (`test_path_descriptor_has_the_last_size_of_a_removed_file`).
