# The feed reported closed files as evicted

Found by an independent test of fsspec, by a model. `multiprocessing` workers wrote and closed a file each, and the feed gave
`close_reason=evicted`, so an indexer skipped complete files.

`close` only scheduled its report, to share a request with the next change. Such a worker ends with `_exit`, without a disconnect,
and the report was never sent. Any C program that exits without `epochfs_disconnect` had the same result.

`epochfs_close` now sends the report and waits for it. A mount outlives its callers, and still defers it.

An independent test of this fix, by a model, showed that a program then never exited during a metadata outage, although its data
was durable. The wait now ends with the session's lease, after which an eviction is a true reason (`test_library_close_returns_during_an_outage`).

Cost: the last close of a changed file in a library takes one more journal commit, and waits during a failover.

Test: `test_library_reports_a_close_before_an_exit_without_a_disconnect`. The original script now gives `closed` for 8 of 8 files.
