# A mount aborted when it could not start a receiver or reply thread

**Found by** an independent test, by a model, in a cgroup at its `pids.max`.

**Cause.** `std::jthread` throws, and nothing caught that.

**Fix.** Both kinds of thread only add speed. Without one, the event loop reads or writes the message itself, and tries again later. The kernel probe at the start returns an error. It costs nothing.

**Test.** `WritesTheReplyItselfIfNoThreadCanStart`.
