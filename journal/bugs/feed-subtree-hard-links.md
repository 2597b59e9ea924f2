# `--under` omitted a file with an older hard link

**Found by** an independent test of the feed, by a model.

**How it showed.** After `ln /scratch/a.bam /runs/a.bam`, a reader of `/runs` got no `write`, `setattr` or
`xattr` record of that file.

**Cause.** Such a record held only the inode's oldest name, and the filter tested only that.

**Fix.** The record also holds up to 15 other names. The reader resolves all of them, and reports one in the
subtree as `path`. If `link_count` exceeds the known paths, as in a record of 0.1.0, the record is selected.
Selecting every file with several links would be simpler, but the record's `path` would still be outside.

The manual's example also printed a file that a rename had moved out of `/runs`; it now checks the prefix.

**Test.** `test_feed_paths.py::test_subtree_selects_a_file_by_any_hard_link`.

**Cost.** A change of a file with several links scans up to 15 rows, and its record is that much larger.
