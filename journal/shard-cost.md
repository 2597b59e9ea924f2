# A metadata server's cost per file

## Problem

A request took about 45 us of a shard's loop, and the goal was half of that. It was missed: the changes
below save about a tenth of the server's CPU time, and 30% of its messages on 600 nodes.

A file of the main job is 6.7 requests and 2.6 KB of journal. Their profile, standbys included, is flat:

| Part | Share |
| --- | --- |
| System calls | 20% |
| Transactions | 25%, of which searching the cache 9% |
| Coalescing updates and writing them to RocksDB | 7% |
| Allocation; page faults | 7%; 6% |

Each of the remaining functions has about 1% or less. All times here are from a 32-vCPU machine with a load
average of 100 to 1,300, where variants ran at the same time. Differences below 10% are within its noise.

## CPU time

Server CPU time per feed record in `bench --case creates`, in us, with one directory that is not split:

| Cumulative change | All threads and the standby | The active loop |
| --- | --- | --- |
| Before | 60; 67; 75 | 38; 45; 43 |
| B-trees index the cache, and short keys are inside their entries | 60; 65; 62 | 36; 43; 37 |
| Coalescing does not rehash, and sorts its output | 62; 59; 64 | 43; 42; 42 |
| Handlers are awaited directly, which saves four coroutine frames | 55; 66; 61 | 41; 42; 38 |
| Not kept: LIFO free lists in front of mimalloc, so that temporaries reuse cached blocks | 53; 62; 65 | 39; 41; 39 |

On the main job, a request took 47; 46; 52 us before and 42; 44; 54 after. Only the cache's changes are
clear by themselves, in `partition_cache_benchmark` with 200,000 entries:

| | Red-black tree | B-tree | Also prefetching in scans |
| --- | --- | --- | --- |
| Lookup and insertion in 1 directory, ns | 1,867; 1,960; 1,795 | 1,365; 1,336; 1,398 | 1,349; 1,168; 1,385 |
| In 512 directories, ns | 1,865; 1,397; 1,090 | 1,029; 906; 901 | 924; 831; 955 |
| Scan, ms | 46; 40; 40 | 49; 38; 38 | 7.2; 4.1; 6.5 |

A partition's first entry is outside its B-tree, so an inode costs no further allocation. Scans were 7% of
the loop that served a shared directory.

Most of the 405 allocations per file remain, in parsed inodes, plans, feed records and the RPC layer.
Halving the time would take inodes that are cached in parsed form and an arena per request, which change
every handler. Neither was built.

## Messages

Between machines a packet costs 60 to 90 us, more than a request's whole work. `shard_simulation` runs one
shard's 625 files/s on 600 nodes, without readers or consumers, and counts socket writes.

**Deletions** were batched for 100 ms, but such a batch has about one segment for each node that it reaches.
Requests now start 8 ms apart, so the next batch grows with the node count. A longer delay alone would have
sent 600 requests in one burst. The interval halves with each full batch.

| Messages per file | Before | After |
| --- | --- | --- |
| From metadata servers | 6.62; 6.66; 6.57 | 4.64; 4.63; 4.63 |
| From storage nodes | 16.13; 16.18; 16.23 | 14.25; 14.22; 14.06 |

Three of the 4.6 are responses to clients and one is the journal. Space is freed up to 10 s later. A node that
restarts during a batch can copy segments back from members that still have them, so the deletion is
repeated for groups whose version has changed.

**Standbys** are unchanged: their two calls in 100 ms are 0.03 per file.

**The journal** still has one batch in flight. A create takes a round trip, half an append of waiting, and
an append. Commit ccb0c1f can overlap batches, spaced evenly. Means of three seeds with jitter at every process:

| Batches in flight | Create p50, p99 (ms) | File p99 (ms) | Messages per file from metadata servers |
| --- | --- | --- | --- |
| 1 | 9.6, 25.6 | 63.3 | 4.6 |
| 2 | 8.4, 23.4 | 61.8 | 5.5 |
| 4 | 7.7, 22.0 | 61.3 | 7.1 |

A second batch gains 2% of the file p99 for 20% more messages.

## Space admission

`epochfs_shard_space_waits_total` stayed at 0 in every run on real processes, with 4 to 12 nodes of 2 GiB.
That includes the main job at up to 1,650 files/s and creates at 27,000 a second.
