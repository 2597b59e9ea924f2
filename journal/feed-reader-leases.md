# A reader did not hold a shard before its first acknowledgement there

**Found by** an independent test of the feed, by a model.

## How it showed and why

The test added a shard and ran a second process with the same name and key. That process acknowledged the new shard's records,
and the first missed 5 of 24 without an error. Only an acknowledgement acquired the lease, and a reader started an added shard at
that shard's cursor.

## Fix

- A library reader acquires the lease of each of its shards when it opens or the shard is added, also while the program is idle.
  It renews them until it is closed. A worker holds only its own shards. If a lease is refused, the reader still reads.
- Every reader starts a shard that is added during its lifetime at record 1. If another process wins the race for that shard and
  releases records, the reader gets an error.

## What cannot be fixed

A process that has ended is still [not protected](bugs/feed-consumer-takeover.md#what-cannot-be-fixed) from another with its name and key.
Three more designs were rejected by reasoning:

| Design | Why it fails |
| --- | --- |
| A process may acknowledge only what it has read | `feed ack` reads nothing, and neither has a restarted consumer that acknowledges its stored cursor |
| An acknowledgement needs a token from a read | A misconfigured second service reads too, and gets valid tokens |
| Bind the name to a host or a parent process | A restart can change both, and two services can share both |

`test_ended_process_keeps_its_records_from_another_with_its_key` sends the same commands as one correct script that acknowledges
twice, so no shard can refuse the one and accept the other.

## Tests and cost

`test_reader_holds_a_shard_before_its_first_acknowledgement` and `test_idle_reader_holds_an_added_shard_until_it_is_closed`.

Opening a reader costs one journal commit on each shard. A library program that only inspects a backlog with the consumer's key now
counts as a second process: if the consumer is stopped or paused at that time, it gets `EBUSY`. `feed read` holds nothing.
