# A history beside repeated evictions was not linearizable (open)

**Found by** the checker, in one of two runs of `test_running_client_evicted` on the code of f7433cc. It concerned one rarely changed file,
in a run of 46,371 calls and 20 evictions of running mounts.

The cause is unknown, and so is whether it is in the mount or in the checker. No fix was tried.
