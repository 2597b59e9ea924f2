# An append through an evicted descriptor gave `SIGXFSZ`

**Found by** two independent tests, of the core and of the clients, by a model. A process with any `RLIMIT_FSIZE` was killed instead of getting `EIO`.

**Cause.** The kernel takes its cached size, 2^62 for an evicted node, as the offset of an append, and checks the limit before any request.

**Fix.** A node without a reader keeps its size, as only reads need the large one. That covers a log that a job has opened with `>>`.

**Still open.** A node with a reader needs that size against a false end of file, which is silent and thus worse. Its appenders still get `SIGXFSZ`.
`FIONREAD` also computes its result from that size without a request.

**Test.** `test_evicted_append_gives_eio_under_a_file_size_limit`, which failed before. Its `a+b` case and the test of `FIONREAD` are expected failures.

**Cost.** None.
