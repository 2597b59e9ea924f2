# Paths and close reasons in the feed

An indexing service wants one fact: this file is complete, and here is its path. In a trial, an open
file gave three `write` records and its close gave none. A consumer that looked paths up in the current
namespace failed for 26 of 100 records of a backlog.

All figures are from one 32-vCPU virtual machine with clusters on tmpfs, at a load average of 40 to 160
from other work.

## Where the path comes from

Only the last option was built. The others were rejected by analysis.

| Option | Verdict |
| --- | --- |
| The consumer replays the feed into a database, like `feed index` | Needs a scan and 3 billion rows before the first path. Each worker needs every shard's records, and `feed read` has no state |
| Shards write the full path into each record | Ancestors are on other shards. Each create needs a coherent cache of them, and each rename of a directory must invalidate it everywhere |
| The consumer undoes later renames, which it finds by reading ahead | Another worker may already have acknowledged those records |
| Records name the parent, and shards keep directories' former names | Chosen: no scan and no stored state in the consumer. The work is in proportion to the directories that changed |

An inode stores one name, and further hard links are rows. A rename or removal of a directory leaves a
row with the old name and its time interval. A cross-shard rename uses the decision's time, because the
client can use the new path before the participant commits.

A former name is needed until every shard's earlier records are acknowledged, and the archive index has
no times. So a shard samples each shard's clock and last record, waits until all cursors have passed
the sample, and deletes the names that ended before the lowest clock.

## What failed: trusting a shard's clock

The first cache treated a directory's current name as valid through the shard's clock at the time of
the answer. A model test with 60 s of skew and failovers gave an old path in 1 of 140 seeds: the server
with the fast clock had died, and its successor stamped a rename with a time inside the cached
interval. The first failing seed passed again after an unrelated change of timing, so it took a search
over seeds to see the cause.

Journaling the clock for each answer would fix that, at one commit per request. Instead, a current name
now holds only for the records that the consumer had received before it asked. That compares two local
times. A counter of renames on each shard confirms all of its cached names in one empty request. The
140 seeds pass, and a directed test covers the failover.

## Results

| Case | Without paths | With paths |
| --- | --- | --- |
| `feed read` of 10.2 million records, in records/s | 1.41, 1.50, 1.09 million | 674,000, 795,000, 479,000 |
| Live beside the main job, p50 and p99 lag | 8 and 22 ms | 16 and 31 ms, through a pipe |
| Live at 95,000 records/s from saturating writers | 21 and 134 ms | 116 and 570 ms |
| One record at depth 2,000, with an empty cache | | 198 ms |
| 15,000 records below a directory that was renamed 5,000 times | | 345 ms |

Each of the 2.5 million closed files arrived once with the right path, live and from the backlog. The
lag under saturation is probably one round trip for each uncached level, where each waits for the
directory's pending journal write. That was not optimized.

Python spends 3.0 us per record on reading and formatting, 3.9 us on decoding JSON and 1.1 us on
acknowledgements. One verifying worker averaged 81,000 records/s live, but fell up to about 45 s behind
the saturating writers. It read the backlog at 97,000.

## Cost to the main job

The journal grew from 2,350 to 2,620 bytes per file. The metadata servers' CPU time, in ms per file:

| Method | Before | After |
| --- | --- | --- |
| Alternating, 3,000 files/s | 0.440, 0.444, 0.486, 0.466 | 0.307, 0.521, 0.515, 0.490 |
| Both clusters at once, 2,000 files/s offered, no polling | 0.436, 0.425, 0.379, 0.369, 0.464 | 0.424, 0.424, 0.402, 0.353, 0.480 |

The alternating runs followed the machine's load, which changes the batch sizes. The simultaneous runs
share that load, and their means differ by 0.5%. A cost of a few percent would be within this noise.

## Stored inodes

Inodes of journal format 1 have no name. A consumer could find a directory's name by listing its parent,
but not a file's. So each shard visits its entries once, through the ordinary coordinator, whose locks
exclude concurrent renames. One shard migrated 332,000 entries in 8.9 s. Splits wait for that, because
they could move unvisited entries to a shard that has finished.

## Close reasons

The closing commit of a stream looked like the file's close, but a revocation closes the stream too:
one `stat` by another client would have reported an unfinished file as complete. The client therefore
marks the commit of its last close, which costs the usual file no request and no record.

A stream with writes that closes without the mark leaves a row. The client's next stream inherits it, a
separate request reports the close, and the shard reports `evicted` if the client is blocklisted first.
Without the row, a writer that died between two streams would never be reported.
