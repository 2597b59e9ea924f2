# Storage nodes on spinning disks

No spinning disk was available. All figures are from three real nodes whose reads, writes and syncs
were delayed by 8 to 10 ms, one at a time, and except for the log by 1 s per 150 MB. Opening a file
and listing a directory were not delayed. The machine was busy with builds.

## A log of small appends

A 500 KB log of 5,000 appends, each followed by 64 KiB of another file, was still unread after 90 s. It
had two extents, so file compaction ignored it, but every record needed a seek. After the timeout of
10 s, the retry competed with the first read for the same blocks.

| Option | Assessment |
| --- | --- |
| Let file compaction count writes instead of extents | Not built. It waits until the file is closed, which a log may never be. It would also send every file of small writes through a metadata server, scattered or not |
| A separate log for small records | Not built. A thousand logs are still interleaved, and it adds a sync |
| The node rewrites scattered records | Chosen. Only the node knows the layout, and it still has the records in its write cache |

Every 5 s, the node checks the segments of 16 or more records that were written or read. It rewrites each
run of 16 or more fragments below 32 KiB. The main job has no such run: its small files have at most 8
records, and the others have records of 128 KiB. The cost is a second, sequential write of small appends.

The cold read now takes 0.04; 0.05; 0.06 s, the same as for a file that was written at once. With 12 KiB
between the appends it takes 0.11 s, and with one byte 0.07 s.

Concurrent reads of a range now share one disk request. In a simulation, a read and its retry make 400
requests for 400 records. That is all the help for a log that 0.1.0 wrote, or whose node restarted
within the 5 s: its first read still costs a seek per record.

## Bulk writes beside a small writer

Beside small commits, bulk writes were split into synced chunks of 248 KiB (`storage-tail-latency.md`).
Such a chunk takes 1.7 ms to transfer, and here it costs its own 9 ms and those of the small commit.
Eight writers of 1 MiB and one of 4 KiB, three runs each; the first two rows alternated:

| Variant | Bulk alone (MB/s) | Beside the writer | The writer's p50 (ms) |
| --- | --- | --- | --- |
| 0.1.0 | 57; 62; 62 | 13; 15; 17 | 27; 21; 24 |
| 250 KB per ms of the shortest write in 10 to 20 s (823a60d) | 57; 56; 52 | 23; 19; 28 | 28; 27; 32 |
| **No split unless a write in 1 to 2 s took under 3 ms** | 60; 56; 54 | 50; 48; 48 | 32; 32; 34 |

The second row still remembered writes from before the delay was injected, and wrote files of zeros in
small chunks; the third changes both. Its rule has a threshold because a proportional size with a short window can feed
itself on a shared SSD: larger chunks raise the latency, which enlarges the chunks. A real disk's latency
varies with rotation, so the threshold of 3 ms needs a check on hardware.

Repair uses the same path. The copy to an emptied node made 86; 82; 90 MB/s alone and 81; 78; 82 with the
writer. That says little, because among three nodes the writer waits until a group is repaired: 0.1.0 also
made 43; 86; 83.

## The start of a full node

A start read the header of every container, because only the header maps a file to its container id.
With 30,000 containers, as in 16 TB, 0.1.0 registered after 243 s (one run).

- The id in the file's name would cost a synced rename in the commit that recycles a file, and a new
  format version. Not built.
- Reading headers in the background would leave data unreadable for the same time. Not built.
- The index now has a copy of each header except the newest 256: 6.4; 6.4; 6.5 s.

A row would be wrong if its file were recycled before the next checkpoint, so such files are removed
instead. Short-lived data, which gains from recycling, is in the newest containers. Release 0.1.0 would
recycle them, but it also drops an unknown flag from the checkpoint at its start, which invalidates the
rows. The price is that damage to an old header goes unnoticed until an index rebuild needs it.
