# Feed calls broke two promises of the libraries

**Found by** a comparison of the documents with each other, by a model, and then reproduced.

**An outage changed a result.** After 60 s without a shard, feed calls failed with `EIO`, although a server
failure may only delay a call. The C library used the commands' retry timeout. It now has none; the
interrupt check and a read's own timeout still end a wait. The test is
`test_feed_consumers.py::test_library_calls_wait_through_a_long_outage`.

The `feed` commands kept that timeout at first, and failed in the same way. They now wait too
(`test_feed_command_waits_through_a_long_outage`), so a script that needs a time limit must use `timeout`.

**Threads that shared a reader lost batches.** Python reads a batch and its cursor in two C calls. Another
thread's empty read reset the cursor between them, and the batch was dropped. A lock now covers both calls,
and a mutex guards the cursor in C. The test is `test_threads_share_a_reader`. The cost is that a thread's
read may first wait for another's timeout.
