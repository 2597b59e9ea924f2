# The tail latency of small commits on a shared disk

All figures are from otherwise idle 32-vCPU virtual machines with one virtio disk (ext4 without a
journal). Each table is from one machine. Those differ, mostly in how much CPU time the host withholds.

## Bulk writes

Eight streams of 1 MiB writes raised the p99 of the main job from 16 to 279 ms. The first guess was the
node's queue, where a small append waited behind batches of 2 MiB. It was wrong: a separate log alone
gained nothing. The wait is in the disk, where each of a commit's operations follows the batches of six
nodes, and a flush waits for all of them.

`scripts/scale.sh tail-latency DIRECTORY --cases bulk-writes`, main job at 1,112 files/s, one run each:

| Variant | p50, p99, p99.9 (ms) | Bulk MiB/s |
| --- | --- | --- |
| No bulk writes | 4.2, 16, 21 | |
| Before | 34, 279, 604 | 524 |
| A log for records of 256 KiB or more | 32, 386, 667 | 474 |
| **That, written 256 KiB at a time beside small commits** | 8.5, 33, 48 | 233 |
| 128 KiB at a time | 7.8, 29, 39 | 154 |
| 256 KiB, then a pause as long as the write | 6.8, 27, 51 | 138 |
| The same with twice the pause, and records of 128 KiB in the bulk log | 5.5, 21, 39 | 75 |
| On another machine: one page (248 KiB) at a time | 8.9, 33, 40 | 265 |
| Two pages | 12, 45, 53 | 351 |

One page keeps the 50 ms limit with a margin, and costs bulk writers half of their bandwidth while small
files are written. Pauses buy little for what they cost. I/O priorities were not tried: the device takes
256 requests, so the scheduler has no queue to reorder.

At first every journal commit counted as contention, and streams alone lost a tenth (556 and 722 against
628 and 802 MiB/s), because they cause such commits themselves. Now only a commit within 5 ms of another
counts: 765, 684 and 694 MiB/s against 666, 700 and 618 without the bulk log.

Moving the main job's own 128 KiB records to the bulk log did not help. At 4,000 files/s through library
clients its p99 was 30, 22 and 29 ms as it is; 38, 31 and 34 ms with them moved; and 31, 35 and 28 ms with
them moved and three pages at a time.

## 600 nodes on one disk

We suspected write amplification, from a figure of 300 MB/s for 45 MB/s of files. There is little. At
1,112 files/s, three replicas need 230 MiB/s; headers and padding bring that to 290, and the file system's
inode blocks and the files of zeros to 390. The limit is the number of operations: 18,400 commits a second,
of which 7,700 are the job's writes and most others are journal batches. Each commit makes three requests
to the disk, and 55 are in flight on average.

| Synced direct writes to 600 files by 64 threads | 4 KiB per s | 32 KiB per s | Requests per write |
| --- | --- | --- | --- |
| Append | 25,969 | 17,964 | 3.2 to 3.4 |
| Into space from `fallocate` | 24,929 | 22,587 | 2.9 |
| Overwrite | 37,373 | 31,308 | 2.3; 3 if a file is written less than once per clock tick |
| Overwrite, then `fdatasync` of another, unchanged file | 54,037 | 37,512 | 2.0 |

| Main job at 1,112 files/s with 200 epochs a minute; one run of 12 s after 35 s | p50, p99 (ms) |
| --- | --- |
| All three changes below | 18, 63 |
| Without: deletions are logged every 2 s, not every 100 ms | 27, 88 |
| Without: a log gets a file of zeros from 16 small commits a second, not 160 | 30, 108 |
| Without: random phases for index checkpoints and the identity file | 16, 54 |
| All three, mounted with `lazytime` | 17, 57 |

The random phases gained nothing and were dropped. The lower threshold needed files of zeros that are sized
by the log's rate: a whole container has up to 512 MiB, and a journal moves to other nodes every 30 s.

Both remaining changes, off and on alternately on a machine with a slower disk, 12 s after 30 s:

| | Commits per s | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- |
| Off | 11,236; 11,245; 10,512 | 169; 172; 228 | 663; 604; 948 |
| On | 16,927; 16,814; 17,116 | 24; 24; 23 | 99; 98; 91 |

What remains is the third request, the inode with its new mtime. On a loop device, an overwrite made 2.00
requests on ext4 with a journal, and 2.8 to 2.9 without, `lazytime` or not. So it is a cost of this test
disk's format. Two ways around it were rejected:

- Flushing through another file, the table's last row, would probably meet the target. It relies on ext4
  issuing a flush for a clean file, would silently lose data on a file system that does not, and gains
  nothing on ext4 with a journal.
- The cluster on a journaled image through a loop device reached only 883 files/s, at a p99 of 1.2 s.
