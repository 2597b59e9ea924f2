# `SIGTERM` does not end a mount with an unwritten store in a storage outage (open)

**Found by** an independent test of the writeback before an unlock, by a model. It needs no unlock. The mount exits once storage returns, or at `SIGKILL`.

**Cause, from the code.** `PageCache::Stop` gives up after 10 s, but `PageDropper::Stop` then joins a worker that waits in the kernel for the writeback.

No fix was tried. The pending writebacks could fail at that deadline.

**Test.** An expected failure in `test_known_issues_mount_exit.py`.
