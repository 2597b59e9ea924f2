# The writeback of an earlier store replaced an explicit mtime

**Found by** an independent test of the clients, by a model.

**Symptom.** A program stored to a mapping, called `futimens`, and unmapped the file. The file then had the current time.

**Cause.** A writeback takes its time when it runs, and nothing wrote the dirty pages back before the change of the mtime.

**Fix.** Setting an explicit mtime first writes back and drops the file's writable pages, as `SEEK_DATA` does.

**Test.** `test_writeback_keeps_an_mtime_that_was_set_after_the_store` failed before. **Cost.** That call waits for the writebacks, and the pages are loaded again.
