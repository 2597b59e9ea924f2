# A burst of reads or listings evicted its client

**Found by** an independent test of the limits, by a model.

**Symptom.** 60,000 asynchronous reads of a file with 40,000 extents, or 8,192 concurrent listings of a directory with 40,000 entries, made the
metadata server grow by gigabytes. The healthy client was evicted, and its other files gave `EIO`.

**Cause.** Each call sent its own query for a page of 100 to 400 KiB. The server started all of them. Above 16 MiB of unsent responses it stopped
reading the connection, which also carries the lease renewals.

**Rule.** Overload slows its sender, and never hides that the sender is alive.

**Fix.**

- The server stops *starting* a connection's queued requests at 4 MiB of unsent responses, and keeps reading. This holds for every method and role, and for
  clients of earlier releases. Only the responses to pings and urgent requests, which nothing else bounds, can still stop the reading.
- That does not bound handlers that have already started and wait, as for a dead writer's grant: they all build their responses when it ends. So a client has at
  most 16 page queries in flight per inode, live or in a snapshot. A read that gets its turn first looks at the cache again, which merges equal fetches.

**Rejected.** A bound on the running handlers of a connection, or on the queries of a session: calls that wait for one file would then stall all others.
Sharing a reply among calls that began after its request: without a grant, that reply can be stale for them.

**Cost.** One uncontended semaphore per listing or extent fetch. A client without a read grant can read one file at most 16 times per round trip.

**Tests.** `UnreadResponsesDelayQueuedRequestsButNoUrgentOne`, `ConcurrentReadsShareTheirPages` and `ConcurrentListingsDoNotQueueBeforeOtherCalls`.
The 60,000 reads now take 5 s, and the server does not grow. The listings add 63 MiB.
