# Retaining the feed without holding the journal

## Problem

Consumers may lag by 100 million records. Meanwhile the journal must be trimmed, the metadata
server's memory and disk must stay flat, and three consumers that catch up at 500,000 records/s each
must not occupy the shard's single thread.

## Options

Only the last option was built, so the others have no figures.

1. One key per record in the shard's store. The backlog would enter RocksDB and every checkpoint.
2. Archive every record to one long-lived stream. Consumers that keep up would still cost a
   compression and three more copies, and each failover would need a second stream recovery.
3. Archive on demand, in runs. The shard buffers acknowledged records. At 8 MiB, or when a checkpoint
   asks, it releases those that every consumer has acknowledged. If more than half remain, or the
   checkpoint still needs them, it writes the rest as zstd blocks of 256 KiB to a new stream.

With option 3, one transaction indexes a run and releases its records. A run that a crash interrupts
is therefore never recovered: the successor deletes its segments and archives the records again. A
run owns its segments, so deletion needs no reference counts.

For an archived record the shard returns only the blocks' extents, and the consumer reads and
decompresses them. For a live record it returns the journal entry's serialized bytes. It parses no
record in either case. A consumer at the end polls at most every 10 ms, so that the shard does not
send one reply per journal entry and consumer.

## Results

docs/feed.md has the figures and the commands. In the same run the server's data directory held 8, 8,
14 and 5 MiB at backlogs of 10, 40, 70 and 100 million records, and the feed pool returned from
3.2 GiB to 0 after the last acknowledgement. Memory levels off near 600 MiB under a budget of 4 GiB;
what holds it was not profiled. The synthetic records use one timestamp for all of their time fields,
so real ones probably compress less. The effect of stopped consumers on the main job's write rate was
not measured here.

Deleting runs beyond the lowest cursor, as a deliberate defect, fails five of the simulator tests.

## Wrong guesses

- The first benchmark reached only 74,000 to 77,000 records/s of the 80,000 offered. Its producer
  committed 500 records at a time and waited for each journal round trip. With up to 5,000 it reaches
  79,200 to 79,700, with no change to the feed.
- The first hand-over made a checkpoint wait until its records were archived, so an unavailable feed
  pool would have stopped journal trimming. The store now also keeps unreleased records as keys, and
  the wait only saves space.

## Deviation from the design

At first a mutation reserved no archive bytes, and archiving used the highest space class. That let a
stopped consumer stop the cluster; [space-admission.md](space-admission.md) has the limit on how many
records are unarchived.
