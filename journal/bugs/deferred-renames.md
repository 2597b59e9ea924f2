# A directory's rename held up its mount's other renames

## Problem

While the feed has a consumer, a directory's rename [exchanges clocks](feed-paths-and-clocks.md) with every shard. The kernel holds one
lock per mount through each rename between directories. So one unresponsive shard stopped all such renames of that mount, also those of files
on healthy shards, until its failover.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Skip a silent shard | It may only be cut off from this shard, and still commit. Its records would get wrong paths |
| Bound a silent shard's clock by its measured skew | A hybrid clock jumps with any client's, so the bound is not exact |
| Ask only the shards that hold descendants | Nobody knows those without a walk |
| Wait before the lock if an outage is already known | The first rename of an outage still takes the lock, and keeps it to the end |
| Give up without an effect, and wait in the restarted call | Chosen |

After 500 ms without all clocks, the shard answers that it has deferred the rename. The mount replies `ESTALE`, so the kernel releases its locks and
restarts the call. The first permission check of that path walk waits for the shards.

The kernel restarts only once, and only in a system call. So a thread that may already have restarted waits under the lock as before, and so does one
whose call the mount cannot read, such as the NFS server's.

## What remains

A shard that stops between the two exchanges of one rename, a few milliseconds apart, still delays it under the lock: the rename has committed, and
may not return before every shard has its time. A rename that waits for something it does change, such as a dead client's file, keeps the lock too.
