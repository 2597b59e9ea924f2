# `tar --sparse` archived zeros for a mapped file

Found by an independent test of the mount, by a model. A program extended a file with `ftruncate` and filled it through a mapping.
Before the writeback, `st_blocks` was 0, which tar takes as proof that the file is one hole.

A regular file that is not empty now reports at least one block. tar then uses `SEEK_DATA`, which writes the stores back first.
Writing them back at each `stat` was rejected, since any `ls -l` would then take a writer's pages.

Cost: `du` counts 512 bytes for a file that is one hole. The writeback changes the mtime, so tar warns that the file changed and
exits with 1; the original script now stops at that warning. The archive has the data.

Test: `test_sparse_archive_has_a_store_that_is_not_written_back`.
