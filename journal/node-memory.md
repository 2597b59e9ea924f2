# The memory of a storage node

## Problem

In the first 30-minute soak, a storage node grew from 33 to 66 MiB and was still growing by 0.17 MiB a
minute, although its stored data was constant. Separately, the repair of 15 million segments took
1.5 GiB on a budget of 1 GiB.

## Finding the growth

The soak was scaled down to one machine: 48 nodes with its budget of 66 MiB, at 2.5 times its load per
node, with its faults. One copy ran with jemalloc's heap profiler in place of mimalloc.

| Live heap of one node, MiB | At 1 min | 5 min | 12 min | Limit |
| --- | --- | --- | --- | --- |
| Write cache | 27.5 | 27.5 | 27.8 | 22, before the allocator's rounding |
| Read cache | 5.5 | 8.4 | 12.3 | 11, likewise |
| RocksDB's block cache | 0.07 | 0.41 | 1.38 | 4 |
| The rest of RocksDB | 1.0 | 1.0 | 1.0 | |
| Everything else | 1.3 | 1.5 | 1.4 | |

Nothing leaked. The first suspects were maps keyed by instance or epoch, and they are in the last row.
But two caches were filling with data that could never be read again: ranges of released containers,
and blocks of compacted tables. At the default budget, that would have gone on for days.

## Changes

| Change | Effect in the scaled-down soak |
| --- | --- |
| The caches drop a container when it is released | They level off at 28 to 30 MiB of 33. In the full soak, at 18 MiB |
| The block cache is emptied when it exceeds 8 times the tables' size | Removes 0.1 to 0.2 MiB a minute; not measured alone |
| Both, with huge pages disabled by `prctl` for a budget below 128 MiB | **Worse**: 69 MiB of anonymous memory after 22 minutes, against 57 after 14 before |
| Write pages of 248 KiB, which fit a size class of 256 KiB instead of 320 | A fifth of the write cache, by calculation |
| All of that, with `MIMALLOC_LARGE_OS_PAGES=0` instead of `prctl` | 43 to 46 MiB from minute 7 to minute 14 |

The third row was the surprise. The caches were flat, and resident memory rose by 1 MiB a minute. The
profiled copy could not show why, because it had another allocator; `smaps` showed two heap segments
filling up. Our reading is that mimalloc never decommits a segment for which it has asked for huge pages,
whether or not the kernel grants them. Freeing more memory then only moves the allocations around.

The option must be off before the first segment is mapped, which is before `main`:

| Option | Problem |
| --- | --- |
| Look for `storage` on the command line (the first version) | The systemd unit names only the node, and the role is the wrong criterion |
| `cluster up` sets the variable | Misses systemd |
| No huge pages in any first segment | The hottest 32 MiB of every process lose them |
| **A node with a small budget executes itself again with the variable set** | It parses its configuration twice |

Larger nodes keep huge pages for their tenth of CPU time, and so keep their peak. No soak was run with
them.

## The full soaks

| Soak | Storage memory after minute 6, per node | Storage disk, GiB | Checker |
| --- | --- | --- | --- |
| Before | +0.17 MiB a minute, steadily | 10.3 to 11.0 | 2 findings |
| With the changes above | +0.09 | 22 to 29, then back to 22 | 3 findings in 582,253 calls |
| With deletion containers of 512 KiB | +0.08, and +0.02 in the last 6 minutes | 19.4 to 19.9 | None in 358,847 |

The second soak's sawtooth matched the deletion log: only a sealed container is released, and at 12 KB a
second, one of 16 MiB takes 23 minutes to fill. Its findings were two mtimes that went backwards and a
directory's old name during the mount's own rename. Both causes were fixed before the third.

The remaining growth is outside the caches and is not explained. The soak's eviction victims append to
their files throughout, so a node's live data grows from 4.3 to 5.7 MiB, and its index with it. The heaps of
nine worker threads, 0.4 to 1 MiB each, are another candidate. The clients were not profiled.

## Catch-up

It listed the whole group from the source and then copied. It now lists a page of at most 4,096
segments, compares that range of the local index, copies, and goes on. Each page carries the current
digests, so a retry still skips the buckets that are equal. Segments are copied in the order of their
buckets rather than of their ids, which gives up some read locality at the source. The repair of 15 million
segments then took 590 MiB and 17 minutes, against 1.5 GiB and 18 minutes on other machines before.

## A disk that other data fills

On a 120 MB file system, containers took the last block, RocksDB aborted on an assertion in its next
flush, and the node could not open its index again. A ballast file was considered, but the journals would
take its space as soon as it was freed. Instead, a write that extends a container first calls `fstatvfs`,
and a flush is refused unless its memtables fit. Six nodes on one 400 MB file system then refused file
data with 21 MB free, restarted, served reads and deletions, and survived 45 s with no free block.
