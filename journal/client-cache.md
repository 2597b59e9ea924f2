# Client cache coherence

## Problem

Replies to one client do not arrive in the order in which the shard produced them: a mutation's
reply waits for the journal, a query's often does not, and revocations travel in a long poll. A
cache that applies whatever arrives serves stale state.

## Options

These were compared by reasoning; only the last was built.

| Option | Cost |
| --- | --- |
| One ordered reply stream per session | Each lookup of a busy mount waits for the journal commit of some unrelated create |
| Revoke the requester's own grants like any other | One more round trip for each create, rename and unlink |
| Unordered replies; sequence numbers and tombstones in the client | More client logic, no waiting |

## Rules that came out of it

Each rule answers an interleaving that broke the previous draft on paper.

- A release names a grant sequence, or it could end a newer grant whose reply is in flight.
- A tombstone refuses grants by call start, not only by sequence. A slow lookup can carry a grant
  that was never revoked, with state that the client's own exempt mutation has changed since.
- No grant on a name is acquired while the client's own mutation has locked it. Otherwise a slow
  mutation reply overwrites a newer listing.
- Closing a stream does not take the file's write mutex. Two shared writers that both truncate would
  each wait for the other's release.
- Uncommitted writes shadow the committed extents only while the inode version is the one from
  before the commit. A newer version may already hold another client's overwrite.

## Departures from the first design

- **Cache grants are dropped at a failover, not reasserted.** Only open files are reasserted, and
  locks are journaled. A reconnect is then O(open files) rather than O(cached inodes), which matters
  with 4,000 sessions, and the client keeps no lock state.
- **`complete` has many holders**, and a one-page listing grants it. The next pipeline stage then
  answers its lookups, missing names included, from one reply.
- **The data cache is keyed by segment.** Committed segment bytes are immutable, so it has no
  invalidation at all.
- **An eviction cancels the instance's coroutines.** No operation has an eviction error path.

## A wrong guess

The barrier was first carried by grants only. When the test that withholds maps let a read through,
the guess was that the shard had answered without a grant, as it does under `shared_write`. That gap
was real, and every inode state now carries the file's barrier. The test kept failing, though: its
write was shared and so already committed, and the read reached the shard before the blocklist epoch
did. The test now pauses an exclusive writer, which forces a recovery.
