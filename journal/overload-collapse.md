# A shard that stays overloaded

## Problem

With a ramp of 45 s, 4,032 mounts sustained 20,800 files/s. A step to that rate on cold mounts overloaded the
shard of the job's top directory, and no file was verified for as long as the load lasted. That shard's host
saturates at about 13,000 requests/s, and then drops packets. It served that many queries, each with one grant
and 25 map deltas, so about 7 s old. About 100,000 tasks were in flight.

The inferred cause is a feedback loop. A session poll timed out after 4 s, and its late response was discarded.
The 10 s lease lapsed, which made every cached grant unusable, and each component of each path walk became a call.

## Changes

- **A late poll counts.** Its timeout is 30 s. The lease still runs from the sending of the poll, so coherence
  is unchanged. An overdue poll causes an empty request every 4.5 s, which prevents an eviction.
- **A query with a grant waits for the renewal,** or the end of the session. From 30 s after the lapse it calls
  the shard, because a round trip above 10 s never yields a valid lease.
- **Concurrent lookups of a name wait for the first,** and use its grant. They cannot use its reply, which may
  precede their start, so without a grant each sends its own call, one round trip later.

## Measurements

In the simulator, one client walks a path of three components. `OverloadTest` has these cases.

| Case | Queries before | After |
| --- | --- | --- |
| 1,200 cached walks in 120 s, with up to 3.5 s of delay each way | 3,356 | 0 |
| 320 cached walks, with responses delivered every 4 s | 44 | 0 |
| 50 concurrent walks of a new client | 150 | At most 4 |

The last row is the third change alone. The first two were not measured separately. The simulated link has no rate
limit, so this shows the amplification, not the recovery of a cluster from the step. `lab-size-mounts.md` has that.

## Not changed

| Candidate | Why not |
| --- | --- |
| Polls that wait while the server answers pings | That rule pings after half the timeout, so in every idle poll, and on a congested link the ping is late too |
| Sending each map delta once per session | Responses are reordered or cancelled, and one that names a new shard must bring its map. The bytes fall with the number of calls |
| Fewer map fetches during slow calls | They reveal a failover. Their backoff reaches 500 ms, and they rotate over all servers |

## What failed

A test that delivered responses only every 9 s evicted its client, before and after these changes. A call timed out,
its probe closed the connection after about 7 s of silence, and that fault never lets a handshake finish. A real
link that is this congested can do the same. A longer probe would get clients with a dead connection evicted instead.

So while a session poll is pending, a probe closes the connection only once a second one is established or refused.
Until then the old one still delivers the keepalives. The test has its intervals of up to 9 s again, and
`DeadConnectionTest` checks that a dead connection is still replaced in time. A client whose revocation is delayed
by 12 s is still evicted.
