# `SIGTERM` deadlocked a mount whose users started programs

**Found by** an independent test of the mount's fixes on Linux 6.12.100, by a model, once. No release had it.

**Cause.** The [search for interrupted writers](closed-after-an-interrupted-writer.md) runs after the last request and before the connection ends. It opened the `maps` of a process
that held `exec_update_lock` and waited for a flush, which nothing answered any more.

**Rule and fix.** The end of a connection never waits without a limit for [a look at a caller](../caller-access.md). The search has a timeout of 20 s, after which its files count as interrupted.
The end of the connection then releases the process, and with it the worker.

**Rejected.** After the connection's end, writers fail and exit before the search finds them. Serving requests during the search would let them open other files meanwhile.

**Cost.** Such a mount takes 20 s to end, and can report a file that was just closed as `evicted`.

**Test.** None in the suite, because later kernels flush before they take that lock, and a blocking `maps` file would stall other tests' mounts. A script in a private mount namespace
put a FIFO in the place of that file. Linux 6.12.100 was not run again.
