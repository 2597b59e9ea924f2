# A disk fault stops a whole server

**Found by** a model's review ([protocol-review.md](../protocol-review.md)): a disk that hangs in `io_submit` blocks a storage node's event
loop, and a metadata server exits on a local `EIO` or `ENOSPC`. Neither had a test that showed the fault to occur.

**Result.** No promise is broken. `test_promises_under_partial_failures.py` now injects each fault under the checked workload
(`test_clients_are_served_*`). The node counts as down, or the server exits; the clients make progress meanwhile, none is evicted,
and the history passes every check. The product was not changed: a server without a working disk can store nothing, and its
failover is the remedy.
