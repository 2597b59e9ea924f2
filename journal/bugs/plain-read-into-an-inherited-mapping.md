# A plain read into an inherited mapping left old bytes

**Found by** an independent test of the mount, by a model. A forked worker read into a page that its parent had loaded. Another mount read the file meanwhile, and the parent loaded the page again.
The worker's buffer kept its old bytes, and the parent got `SIGBUS`.

**Cause.** The mount copied a read's data to the buffer's current pages only for processes that had sent it a page read.

**Fix.** It also does so for any thread if a page that was written back since that thread's last read has been loaded again. Without such a load, the [watch](../pinned-pages.md) merges the store.
Copying for every process would slow all reads beside one busy mapping.

**Cost.** While a mount has writable mappings, an unrelated read that follows such a load reads its process's mappings. The first version copied its data too, and made [an older loss](unrelated-read-discards-a-late-store.md) common.

**Test.** `test_plain_read_fills_an_inherited_page_that_is_loaded_again`.
