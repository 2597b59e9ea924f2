# A history beside repeated evictions was not linearizable (open)

**Found by** the checker, in one of two runs of `test_running_client_evicted` on the code of f7433cc. It concerned one rarely changed file,
in a run of 46,371 calls and 20 evictions of running mounts.

One `SEEK_END` on an evicted mount returned 2^62 for a file of 27,000 bytes. It probably overlapped the eviction, and read the size that
the mount gives the kernel for an evicted descriptor. That cause is not confirmed, and no fix was tried.
