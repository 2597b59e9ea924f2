# The writeback of an earlier store replaced an explicit mtime

**Found by** an independent test of the clients, by a model.

**Symptom.** A program stored to a mapping, called `futimens`, and unmapped the file. The file then had the current time.

**Cause.** A writeback takes its time when it runs, and nothing wrote the dirty pages back before the change of the mtime.

**Fix.** Setting an explicit mtime first writes back the file's dirty pages.

**Test.** `test_writeback_keeps_an_mtime_that_was_set_after_the_store` failed before. **Cost.** That call waits for the writebacks.
On a full pool, they end the page grant like any other writeback, after which the next access gets `SIGBUS`.

## A regression

f25f4d1 dropped all pages, as `SEEK_DATA` does. An independent test of that fix, by a model, found that `utime` on a full pool then killed
a process that had only loaded pages, because they cannot be loaded again.

The mount now calls `sync_file_range` on its own descriptor, and waits for the resulting requests. That call skips a page under writeback, so it runs twice.
Its waiting form would consume the error that a program's `close` must report. With 4,096 background requests pending, the kernel skips
the writeback, and the mtime can still be replaced (from reading the code).

`test_loaded_pages_stay_usable_after_utime_on_a_full_pool` failed before.
