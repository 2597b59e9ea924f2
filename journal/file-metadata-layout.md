# The layout of file metadata

## Problem

Most files are small and have one extent in one segment, and a shard holds 94 million of them. The
same tables must hold a file of 100,000 extents, and answer a storage node that asks whether a
segment, known only by its id, is still referenced.

## Options

| Layout | Permanent rows of a small file, besides its entry | Verdict |
| --- | --- | --- |
| Rows for the inode, each extent and each segment | 3 | Simple, but the largest |
| Extents inline, a row for each segment | 2 | The segment row exists only for the reverse lookup |
| Extents inline, and the first two segment ids derived from the inode id | 1 | Chosen |

Only the chosen layout was built. Beyond 16 extents a file gets a partition with one row for each
extent, keyed by end offset so that a forward scan finds any overlap. Pages of many extents in one
row were rejected, because each random overwrite would journal a whole page.

The partition has an id of its own. Unlinking or truncating to zero hands that id to the deletion
queue in constant time. A truncation to any other size deletes its rows in one transaction.

Segments count referenced bytes rather than extents. Splitting or coalescing an extent then changes
no count, and compaction can see which segments are mostly overwritten.

## Compaction

The copies of a compaction are registered in a stream row, like a client's segments, so a takeover
finds and deletes them. The first version compacted on a nearly full pool too. Random overwrites
spread each segment over the whole file, so the old segments are freed only by the last window, and
the copy could have filled the pool. A file is now skipped unless it fits in half of the free space.

## CPU per request

The aim was 10 us. It is not met. Method: the main job at 1,500 files/s against one metadata server
on tmpfs; `perf record -e cpu-clock` on the event loop thread for 6 s, divided by the increase of
the query and mutation counters. The machine had 32 cores and a load average of 80 to 126, and each
row is one run, so only the proportions mean much.

| Allocator | CPU per request | Samples in the allocator and the rest of libc |
| --- | --- | --- |
| glibc | 42 us | 36% |
| mimalloc 2.0, preloaded | 36 us | 24% |
| jemalloc, preloaded | 37 us | 18% |

A fourth run, with glibc and call graphs, took 89 us: 47% in system calls (36% in `sendmsg`) and
23% in transaction bodies.
