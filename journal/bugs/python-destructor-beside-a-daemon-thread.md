# A destructor's write was lost beside any daemon thread that had used the client

**Found by** the review of [the exit order](python-exit-order.md), by a model. A daemon thread had called `stat`. The destructor of a global object then raised `ValueError`, and the exit code was 0.

**Cause.** The interpreter stops a daemon thread with its locks held, so the client closed all files before that, and with that before the destructors.

**Rule and fix.** Only a lock that such a thread can hold is a reason to close early. Each file records the threads that have used it. The files of a running daemon thread close
after the exit handlers, and all others after the destructors. During the finalization, the client uses none of its own shared locks. It disconnects unless a stopped thread is in a call.

**A regression.** An independent test, by a model, let a daemon thread write to a `GzipFile`, and the exit hung or aborted: the thread had not reached the raw file, and stopped with the
compressor's lock. Nothing shows who uses such a wrapper. So if one exists and a daemon thread has used the client, all files close early, as before. The same test found that a new
thread reuses a finished one's id, so a file now records native ids too.

**What remains.** Apart from that case, a destructor cannot write to a file that the daemon thread has used too: CPython aborts if it finds that buffer's lock held.

**Cost.** None. **Tests.** `test_destructor_of_a_global_object_can_write_beside_a_daemon_thread`. In 80 further exits beside threads that polled, read and wrote, none hung, aborted or lost the write.
