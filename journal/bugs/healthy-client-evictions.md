# Faults of servers evicted healthy clients

**Found by** independent fault tests of the core, by models, and by reading the eviction timers for the same mistake.

The rule is now that a revocation's timer runs only while the client has the revocation and could answer it.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Another shard was down for 25 s. A writer under a quota got `EIO` | Its write waited for `ReserveQuota`, which needs every shard, so its revoked stream could not close | A poll reports a pending `ReserveQuota`, `AddSegments` or `CommitStream`, which stops the timers of write grants |
| The three nodes of one group were down for 25 s. A mount that was loading a mapped page was evicted | The kernel drops a page only after its read. The timer stopped only without any writable group | The timer of a page grant restarts while a data group has no available replica |
| Storage nodes failed during a map outage. A stalled writer was evicted when the map service returned (from reading) | The shard's outdated map showed writable groups | The timers of write grants restart while the map service does not answer the shard |
| Congestion delayed a revocation by 12 s | The timer ran from the revocation, not from its receipt | It runs from the receipt. An undelivered revocation ends the session's cache grants with its lease, which needs no eviction. Requests under the ended session id still show that the client is alive |

A client that sends requests but receives no response for 60 s is still evicted. Without a bound, a one-way fault of its
own network would block its files forever.

| Option | Result |
| --- | --- |
| Stop the timers during any pending mutation of the client | Not built: two stuck clients that wait for each other's streams would never be evicted |
| Restart the timer when the blocklist request fails | Not built: a request just after the map service's return would still evict |

**Tests.** `healthy_client_test.cc`. The five cases that expect no eviction fail without the fix.

**Cost.** Others wait up to 60 s, not 12 s, for the stream of a client that sends but cannot receive. A live client that
ignores the revocation of a page grant is not evicted while any data group is unavailable.
