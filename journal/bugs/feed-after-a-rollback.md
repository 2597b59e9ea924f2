# Consumers skipped new records after an accepted loss

**Found by** a model that reviewed the fix for [reused ids](ids-after-a-rollback.md), and reproduced on real processes.

## How it showed and why

After `node accept-loss` or `map restore --force`, a shard's record counter went back with its journal. A consumer that had read
the lost records resumed behind them, and silently skipped as many new ones. `feed index` also kept the lost changes.

## Fix

A shard skips 2^32 record numbers for each rollback, as it does with ids, and its first batch has a `rollback` record after the gap.

- That record's chunk covers the gap, so the buffer, the archive and the cursors need no special case. A cursor inside the
  gap continues with the `rollback` record, and a dependency on a lost record is met there.
- The record names its predecessor, so readers still detect any other gap. No selection omits it. Lags exclude the gap.
- `feed index` stops at it with an error, even if its cursor is before the gap, because its scan may have seen a lost change.
- An open reader drops the cached directory names that follow the current one. They come from lost renames.
- The manifest stores how many rollbacks precede an added shard, so that shard still starts at record 1.

Rejected by reasoning: a generation beside each number changes every cursor in the APIs and in consumers' stored state.
Refusing reads inside the gap does not notify a consumer that resumes from the shard's cursor, which went back too.

## Tests and cost

`test_feed_rollback.py`. A shard cannot tell whether it has lost anything, so each one reports every rollback, and an index must be
rebuilt each time. A shard that a forced restore removes from the map, and that is added again, starts at 1; the older shards report
that rollback. Shard data 4 has three more fields.

An independent test of this fix, by a model, repeated a lost rename before an open reader had resolved the paths between. The reader
then queried forever, because it dropped lost names only after a name without an end. It now drops every cached name that begins
inside a returned interval (`test_open_reader_continues_without_the_lost_directory_names[True]`).
