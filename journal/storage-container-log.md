# Storage: the container log

## Problem

The main job writes files of 71 KB on average to three nodes and deletes them after 10 s. Six nodes
share one disk, so every extra byte or sync per append lowers the rate directly. Quotas of 64 MiB
must work with records of 1 MiB.

## Decisions

- **One direct, synced write per group commit, and one in flight per log.** Several in flight would
  let more than the last commit be torn, and the replay could no longer tell a torn write from
  corruption. One was enough to reach the disk's limit (below). The journal log later got three, for
  latency (`commit-latency.md`).
- **The entry that reaches a container's nominal size seals it, and may overrun it.** Fixed
  containers would waste up to half of a small quota. Splitting records across containers would
  complicate reads, replay and compaction. Neither was built.
- **A random nonce per use of a file, in every entry.** A recycled file needs no zeroing, and the
  scanner finds the next entry after a damaged range by searching for the nonce.
- **Running CRCs every 16 KiB.** The last one equals the writer's checksum, so one pass both
  verifies the request and makes small reads of a large record verifiable.
- **The write buffers are the cache.** A record is copied once, into an aligned page.

## Measurements

One virtual machine with 32 cores and ext4 on virtio. Compilers ran throughout (load average 40 to
190), so only figures of alternating runs can be compared. Each figure is of the first process.

Six `local_store_benchmark --segments 40000 --record-size 64K --writers 32 --retain 4000`,
alternating with six fio jobs that overwrite with 1 MiB direct synced writes:

| Run | One store of six | Bytes written per payload byte | fio, all six jobs |
| --- | --- | --- | --- |
| 1 | 213 MiB/s | 1.003 | 1,005 MiB/s |
| 2 | 203 MiB/s | 1.003 | 1,209 MiB/s |

In 25 s of the main job on a whole cluster, one node wrote 1.035 bytes per payload byte with the
journals, made one sync per 3.7 appends, compacted nothing, and read 39 MB from the disk to serve
768 MB.

## Zero-filling: never, or only for small commits

The first version never filled files, to write each byte once. But until something is deleted there
is no file to recycle, and a synced write that extends a file costs the local file system more.
The second version moves a log to a file of zeros after 32 extending commits of at most 16 KiB
within 200 ms. One writer per store, 12,000 appends, three alternating runs:

| Case | Never: p50 (us) | Small commits: p50 (us) | CPU per append (us) |
| --- | --- | --- | --- |
| 3 stores, 4 KiB | 1155, 1146, 1081 | 843, 655, 700 | 341 to 381, then 205 to 270 |
| 6 stores, 300 B | 1122, 790, 815 | 786, 393, 630 | 255 to 349, then 160 to 250 |

It doubles the bytes that such a log writes (2.0 to 4.05 per payload byte at 4 KiB), but such a log
uses a few MiB/s. Large commits never trigger it. It was kept. The version without it is the commit
"Add a benchmark of the local store".

`disk-io.md` compares buffered writes and io_uring.
