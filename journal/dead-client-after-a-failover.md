# A dead client after a failover

## Problem

Cache grants were only in memory. A successor therefore delayed every change until each session had reconnected or its
lease had ended. One client that died within 10 s before a failover stalled unrelated creates for 13.6 s, and the loss of a
rack nearly always includes a client. The target is 3 s.

## Options

| Option | Verdict |
| --- | --- |
| Journal each grant before its response | Not built. Every cold lookup and listing would wait for a commit instead of a read |
| Journal a coarse claim, such as a directory or a range of inode ids | Not built. Every client looks up names in the root, and concurrent tasks have adjacent ids, so the longest stall stays 12 s |
| Shorten the lease to 2 s | Not built. Five times the polls, and a short overload would drop every cache |
| Use any grant only within 1.5 s of a confirmation that the shard has no successor | Built first, and rejected; see below |
| The same, but only until the grant is recorded in the background | Chosen |

The fourth option needs no stored state, and frees even the dead client's own grants after 1.5 s. But 11 existing tests
failed, for real costs. A client that only uses its cache sent 346 messages in 300 s, against a limit of 160, and its first
call after an idle period took a round trip. With 3.5 s of added latency, cached calls waited too. That is a permanent price
for a rare double fault. The chosen design passes those tests unchanged, and falls back to the fourth option while the
journal has no space for the log.

## The rule

- `GrantLog` writes the new grants of all sessions every 100 ms, as 64-bit hashes in rows of up to 256. A row with a removed
  grant is rewritten, oldest first, at a rate that follows the load. No request waits for it.
- Each response of a transaction proves that no successor was serving when its request was sent. It also says whether the
  session has unrecorded grants. While it has, the client uses its cache only within 1.5 s of such a proof.
- A successor waits 1.575 s. After that, a change waits only if a client that has not reconnected has a recorded grant on it.

A client with grants on many shards would have to ask each one after its last request. So shard 0 asks all shards four times
a second, the others ask shard 0, and every response carries the result. A busy client then needs no call. One that becomes
idle makes one call, shortly before its confirmation would end. The sessions' margins differ at random, so that the first
answer usually settles the others.

A call that has waited for a confirmation may use the cache even if that arrives after more than 1.5 s, because the call can
take effect at its own start. Otherwise a slow network would turn all cached calls into queries.

## The timers

A successor also started each lease and eviction timer again, so a failover 11 s after a client's death delayed its files for 24 s. The monitor's tick
now stores the silence of each session whose renewal is overdue, and a successor continues from that. A renewal first removes the stored value, and waits for
that commit. Healthy sessions write nothing.

At first, a silence was stored only once the next poll was overdue, after 3 or 4 s. A failover 3 s after the death then took 16.8 s in the simulator, against a target of 15 s.

| Option | Verdict |
| --- | --- |
| Store every renewal | Not built: a row for each session every 2.5 s, 1,600 a second on each shard with 4,000 clients |
| Count the time without a server, from the end of the old lease | Built. It gains 1.2 s after a silent failure, and nothing after a refused connection. It counts at most 2 s, so that an outage evicts nobody |
| Store the silence from 1 s on, but only while a call waits for the session | Built first. It bounds each call, but not the time since the death if nobody waits before the failover |
| The same for every session with a stream or a lock | Chosen. An idle holder costs about four rows in 2.5 s |

Now all six delays of `FailoverDoesNotRestartTheTimersOfADeadClient`, 1 to 11 s, stay below 15 s.

### Two failovers

Each failover still added about 1 s, and one after the end of the lease 2.5 s more. `TwoFailoversDoNotRestartTheTimersOfADeadClient` has 36 timings, of killed and of silent servers.

| Change | Gain of one failover, by its arithmetic |
| --- | --- |
| With a stored silence, the outage counts from the old server's last journal write instead of the end of its lease. A renewal would have needed such a write | 0.8 s |
| The stored value includes the current tick | Up to 0.5 s |
| It goes up to 11.5 s instead of 10 s | Up to 1.5 s, in the last 2 s |

Together they took the timings of 15 s or more from 13 to 3, and the longest from 17.7 to 16.2 s. With killed servers, the longest is 14.5 s instead of 16.0 s.

**The rest is inherent.** No shard can tell a dead client from one that finds no server. If outages counted beyond the lease, a series of them would evict every client, so the last 2 s of
the 12 must be seconds with a server. Two silent failures within those add 2 s each. Likewise, before a silence is stored, the client may have renewed until the old lease ended.

## Open files

A mount's kernel serves the pages and the size of an open file without a request, for the whole lease. So a write to any file from before the takeover waited 12 s for a dead mount.
Recording open files leaves those of the last 100 ms.

| Option | Verdict |
| --- | --- |
| The mount drops the kernel's caches of an unrecorded file after 1.5 s | Not built. A stopped mount's watchdog would have 0.5 s instead of 2 s, and a cached size cannot be dropped at all |
| Pages wait for the record | Not built. It leaves the size, and needs a second rule for a full pool |
| Each open waits for its record | Not built: a commit for each file that the main job verifies |
| A flag for each mount that is opening files | Not built. With 4,000 mounts, a session opens a file every 6 s, so nearly each open would set it |
| Stored ranges of inode ids, written ahead of the grants in them | Chosen |

All mounts share the range of the newest files, which the background write advances, so reading a file just after its creation waits for nothing. A mount's own range starts as
one id and grows ninefold, so a scan of 300 older files waits for at most six commits.

**A wrong guess** was that the main job opens only new files. At 40 files/s on eight mounts, 57 grants for 800 files waited for a commit, 51 of them on the shard of the reference files.
A file that eight clients hold therefore gets one row for all mounts.

## What failed

- The log first used the admission of ordinary changes. `ReadsAndRetriesDoNotGrowTheJournal` then failed: reads made a journal
  grow that could not be trimmed. The log now has an admission of its own, which is refused first and never waits.
- **A stale read,** which an independent simulation found in 1 of 272 seeds. After a reply that had taken over 1.1 s, the client started its confirmation at once.
  That call swept the tombstone of a revocation that had overtaken the reply, so the revoked grant was cached. A reply's header is now applied while its
  call still counts as in flight.
- `test_disk_of_a_clone_serves_no_read` hung once. It lists a directory, stops two of three storage nodes at once, and reads from the cache. The confirmation
  needed the journal even if the grants were recorded; it no longer does. Grants from the last 100 ms before such an outage still end after 1.5 s, which is the
  design's price, so the test now lets them be recorded first.
- The first real-process scenario hung in its harness: a command's `exec` closes inherited files of the paused mount.

## Limits

A write still waits for a dead mount that never used its file if the file was created in the last 2 s before the fault, or lies inside that mount's range. That is inherent in opens that need no commit.
Take two runs in which the mount opens such a file just before the fault, or does not: their journals are equal, so the successor must act alike in both. In the first, the
kernel may serve the file's pages and size until the lease ends, so an earlier write would give a stale read. Each way out pays on every open, or gives that up:

| Option | Cost |
| --- | --- |
| Each open waits for its record | A commit for each file that the main job verifies |
| A shorter window of recent files, or a smaller margin | The same for each open outside it. The case gets rarer, but stays |
| The kernel's caches end 1.5 s after the last confirmation | A cached size cannot be dropped, and a killed mount drops nothing |

The sessions of 0.2.0, and all sessions at feature level 1, still delay every change.
