# A large write on a mount applied in part

**Found by** a model's audit of the documents. On a full pool or at a quota, a write above about 1 MiB returned a short count.
Two clients' large appends were interleaved, and their overlapping writes were mixed.

**Cause.** The kernel sends a call as requests of 256 pages, each after the previous reply. A request has no field for the
call's length. Once one request has succeeded, the call returns the count so far, whatever a later reply says. So the mount must decide
at the first request.

**Fix.** At the first request, the mount reads the call from `/proc/TID/syscall` and its data from the caller's memory, and makes one
write. It only acknowledges the other requests (`fuse/split_writes.h`). This was first rejected, because the kernel might never send
the rest. But only a fatal signal or an unreadable buffer ends the kernel's loop. The first leaves no caller to see a count, and the
second fails the mount's read too.

A later request must never be taken for a first one. So after an unreadable call, a thread keeps the old behaviour until its
offset or arguments show a new call, and the copy must start with the request's data. An independent test of this fix, by a model, showed
that a rule for the whole descriptor let unrelated calls end atomicity, as did 16 callers with slow buffers.

| Rejected | Why |
| --- | --- |
| Undo the earlier requests | The call still returns their count, so confirmed bytes would be lost |
| Answer at once, and store after the last request | The same, and the last request cannot be recognized |
| Reserve the largest possible call at each request | Small writes would fail with 2 GiB free |
| Copy calls up to the kernel's 2 GiB | A mount under a memory limit would be killed, which fails all of its users |

Calls above 256 MiB and AIO followed in [lazy-writes.md](lazy-writes.md), which also has the cases that remain.
The same test found that a remote truncation during the acknowledgements leaves the kernel's size too large, which gives the next append
a wrong file position.

**Test.** `test_mount_large_writes.py`. Its tests of the full pool, the quota and concurrent calls fail without the fix.

**Cost.** Each write of 256 bytes or more reads two files of `/proc`. A split call is copied once more, and one above 2 MiB
waits for a commit at its shard.
