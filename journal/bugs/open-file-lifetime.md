# Open files were deleted

**Found by** independent tests of the metadata service and of clients' histories, by models, and by reading for the same
mistake.

The rule is now: nothing deletes a file before each client that has it open has closed it or is blocklisted, and before
the feed has the close record of each writer. Five paths broke it.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A mount was paused for 14 s during a map outage. It was never evicted, but its open unlinked files gave `ESTALE` | The end of a lease, or of the reconnect window after a failover, removed `OPEN` grants too | While a session is restored or has missed its lease, every file of the shard counts as open. That ends when the client reconnects or is evicted |
| The same without a map outage (from reading) | A session that had only answered queries was not journaled as established, so the next server removed it without an eviction | The first query journals it |
| `open(O_RDONLY \| O_CREAT)` gave `ESTALE` beside another client's `unlink` | Only `READ` kept the new file, and its revocation could overtake the response | A file that is created without a stream comes with `OPEN` |
| The same after a failover (from reading) | The new session lacked the file, whose inode the client did not know yet. The client also released the `OPEN` grant of the replayed response before it opened the file | `OpenSession` lists the unanswered creates. An unused `OPEN` is released with the last reference to the inode |
| The feed had no `close_reason` for a file that was unlinked while its writer had it open | The release of `OPEN`, or the eviction, let the shard delete the inode before the close was reported | A file with an unreported writer counts as in use |

| Option | Result |
| --- | --- |
| Turn an expired session's `READ` grants into `OPEN` | Not built: after a failover the shard does not know them, so the coarse rule is needed anyway |
| Repeat a create whose file is gone | Not built: another client has seen the first file, so `O_EXCL` would succeed twice in one call |
| Let the writer keep `OPEN` until it has reported the close | Not built: the record of an evicted writer would still be lost |

**Tests.** The five cases of `OpenFileTest`, and `RecordContentTest.UnlinkedFileIsDeletedOnlyAfterItsCloseIsReported`.
All fail without the fixes.

**Cost.** If a client dies while the map service is down, its shards return the space of unlinked files only once the map
service is back. The first query of a session waits for one journal write. A file that is created read-only costs one
more release message.

The test also showed the opposite mistake. A client that fetched the attributes of an unlinked file without having it open
kept the `READ` grant, and with it the file's space and its count under a quota. It now declines that grant.
