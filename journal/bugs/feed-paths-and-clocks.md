# Clock skew chose a record's path beside a directory's rename

**Found by** a review of the documented limits against the promises, by a model.

## How it showed and why

With one server's clock 60 s ahead, one client renamed `/old` to `/new`, and another then truncated open files below it. Their
records had paths in `/old`. With the opposite skew, a change from before the rename had the new path.

A record's time selects its ancestors' names. A rename exchanged clocks only with the shards of its own transaction, but the
directory's descendants can be on any shard.

## Fix

- Before it commits, a directory's rename reads every shard's clock, so its time exceeds that of each earlier record.
- Before it replies, every shard journals that time. A successor repeats this when it replays the response.
- A shard without consumers skips both steps. A registration therefore publishes each shard's clock, and an added shard
  starts from the clocks of the older ones.

Neither step holds a lock on a shard. A change that overlaps the `rename` call can have either path.

Rejected by reasoning: making every shard a participant does not suffice, because participants learn the decision's time after the
reply. Publishing the time before the commit would stamp the rename earlier than records that its own shard commits meanwhile.

## Tests and cost

`ClockExchangeTest` and `test_change_after_a_rename_has_the_new_path`.

While a consumer is registered, a directory's rename costs two requests and one journal commit on each other shard, and waits
while any shard is unavailable. Renames of files are unchanged. A registration costs one request for each pair of shards.
