# A restore and a backup kept the other version of a file

**Found by** an independent test of snapshots, by a model, with two releases of a package with fixed timestamps. Both procedures exited with 0.

**Cause.** `copy-tree` and rsync compared only the size and the mtime, which any program can set. The rule is now that a file is skipped only with evidence of equal content.

| Option | Result |
| --- | --- |
| Always compare the contents | Right, but every nightly backup and resumed migration reads everything |
| Skip if the copy's ctime is later than the source's | Wrong for a restore, after two directories are exchanged, and with clock skew |
| Compare only files with whole-second mtimes | Wrong after `touch -r`, and reads all of a Lustre source |
| An extended attribute on the copy | Changes the copy, and cannot hold the copy's own ctime |
| **Remember the ctimes outside the tree** (chosen) | No program can set a ctime, and no clocks are compared |

**Fix.** `copy-tree` compares the contents, without the holes, unless its log has a hash of both inodes' numbers, sizes, mtimes and ctimes. The log is only a cache. It omits sources that changed
in the last 2 s, which can change again with the same ctime. The backup script keeps each file's path and ctime, because `st_ino` differs between snapshots, and forces the transfer of the others.
It drops changed files from that list before the transfer, so a failed run leaves no wrong entry. The first run of either repairs what earlier ones skipped.

**Cost.** A restore in place reads both versions of each file that looks unchanged, and so does the first repetition for files with hard links. The log takes 8 bytes a file, on disk and in memory.
A backup lists the snapshot twice, and transfers a file again after a `chmod`.

**Tests.** `test_restore_replaces_a_file_with_equal_size_and_mtime`, `test_repeated_copy_reads_only_files_that_have_changed` and `test_backup_script_transfers_exactly_the_changed_files`.

## Two regressions of the fix

An independent test of it, by a model, found both.

- The comparison opened the copy with `O_NOATIME`, which only its owner may. So a user's restore in place replaced every colleague's unchanged file, and took its ownership. The flag is now
  set afterwards, and may fail. Test: `test_ordinary_user_keeps_the_equal_file_of_another`.
- The script copied before it deleted, so a renamed directory filled the destination, and every later run failed. It now deletes first, which costs a third walk.
  Test: `test_backup_script_deletes_before_it_copies`.

The same test found that the log hid a store to a mapped page of an ext4 source that was already dirty, which sets no ctime. The copy now starts the writeback of a source from the last
hour before it reads it. Test: `test_repeated_copy_has_a_store_to_a_page_that_was_already_dirty`.
