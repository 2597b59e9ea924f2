# Limits of the feed that stay open

A review of the documented limits against the promises, by a model, listed these.
`test_known_issues_feed.py` shows them.

**A backlog that fills the storage gives `ENOSPC`.** No fix is possible. Each change adds a record, a stopped
consumer releases none, and storage is finite. So the cluster must eventually drop a record or refuse a
change, and it refuses the change. The `feed` pool has no quota by default. Before that point, a change
waits only while the shard produces records faster than it archives them. Archiving above the quota would pass
`test_stopped_consumer_blocks_no_rename`, but the backlog would then fill the nodes, with the same error.

**An ended process is not protected from another with its name and key.** No fix is possible; see
[feed-consumer-takeover.md](feed-consumer-takeover.md).

A wrong path beside a rename with skewed clocks was [fixed later](feed-paths-and-clocks.md).

A review also suspected that skewed renames could form a cycle, and leave a record without a path. That
did not occur in 2,770 random renames by four clients on real processes with one clock 60 s ahead, nor in
the simulation (`RecordContentTest`).
A rename prepares the shards of the destination's ancestors, and so observes their clocks.
