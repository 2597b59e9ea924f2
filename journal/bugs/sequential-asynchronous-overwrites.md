# A sequential AIO overwrite gave EINTR after a remote append

**Found by** an independent test of the clients against a local disk, by a model.

After the append, the old size remained a possible cached size. An overwrite beyond it replaced that by its own end,
so the next write there looked like an append. An asynchronous overwrite whose end lies between two possible sizes now
first raises the cached size to the file's. That costs one drop of the file's cached pages.

**Test.** `test_sequential_overwrites_follow_a_remote_append`.
