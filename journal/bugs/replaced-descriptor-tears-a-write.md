# `dup2` during a write tore it, or gave `EINTR`

**Found by** an independent test of the clients, by a model, with a thread that rotates a log. 137 of 1,000 small appends failed, and large ones applied in part.

**Cause.** The mount took a call for the request's own only if its descriptor still named the inode. Any other could be a call that io_uring had interrupted.

**Fix.** If no descriptor matches, the mount looks for the call's function in the thread's kernel stack. No other thread can change that.

A split `read` or `readv` whose descriptor is replaced is still answered request by request, because its position is no longer visible. `pread` needs none.

**Cost.** A read of `/proc/TID/stack` in that case.

**Test.** `test_call_survives_the_replacement_of_its_descriptor_by_a_locked_epoll_instance[write_beyond_quota]` expects `EDQUOT` without an effect.
