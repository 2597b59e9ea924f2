# What a file costs a storage node

## Roofline

The main job at 7,000 files/s writes 1,460 MiB/s with three replicas. The disk takes about 2,000 MiB/s of
synced overwrites, but 1,050 to new space. The job holds 15 GB before it deletes anything, so a new
cluster cannot sustain that rate for its first 15 s, whatever the node does.

Bytes are not wasted: with records of 64 KiB the store writes 1.003 to 1.009 bytes per payload byte.
A trace of two nodes at 35 files/s each, which is the lab's rate per node, showed where requests go:

| Per file, over all replicas | |
| --- | --- |
| Data commits | 5.3, nearly one per append and replica |
| Journal commits | 2.0 |
| Deletion log, index, feed, creation and removal of files | under 0.1 |
| Reads of containers | 0 |

A commit is three requests on ext4 without a journal: data, inode and flush. That explains the 21 requests
per file that were measured on many machines. We suspected cache misses of recent data too. At 1,000
files/s through mounts, each of six nodes read 24 to 67 MB in a whole run, which matches its 50 MiB of
reference files.

## CPU

At 1,000 files/s without polling, on a busy machine, 71% of a node's CPU time was in the kernel:
33% in the synced write, 10% in sending, 9% in futexes and 9% in `epoll_wait`. Context switches, which
are part of those, were 26%. A commit has five: to the worker, three waits for the disk, and back. The
checksum was 1.4%, and the two copies of the payload 1.8%.

| Candidate | Outcome |
| --- | --- |
| A B-tree instead of a red-black tree for the segments in memory | Kept. The lookup fell from 2.3; 2.4; 1.9% to 1.4; 1.0; 1.4% of the node's samples |
| io_uring | Not built again. It saves one of the five switches, because the flush still runs on a kernel thread; `disk-io.md` measured no gain in rate |
| Skipping the inode write by syncing another file | Rejected again, as in `storage-tail-latency.md`: durability would rest on an accident of ext4 |
| `fallocate` for new containers | No gain, see below |

## Queue depth

Six `fio` jobs with direct synced writes, in MiB/s, two runs on a busy machine:

| | 128 KiB | 1 MiB |
| --- | --- | --- |
| Extending the file | 567; 526 | 1,368; 1,123 |
| After `fallocate` | 562; 601 | 1,134; 1,395 |
| The same, two in flight | 654; 709 | 1,310; 1,183 |
| Overwriting | 774; 972 | 1,307; 1,174 |
| The same, two in flight | 1,293; 1,228 | 2,083; 1,581 |

So we guessed that one write in flight leaves the disk idle. Commit 43a4ba1 gave the data log three, with
overlap only for batches of 256 KiB or more. Alternating runs on an idle 32-vCPU machine, with library clients:

| Case | One in flight | Overlap from 256 KiB | From 64 KiB |
| --- | --- | --- | --- |
| One of six stores with 16 writers of 64 KiB, MiB/s | 294; 356; 250 | 288; 318; 253 | 319; 318; 259 |
| Main job, saturated, 15 s after 12 s, files/s | 5,339; 4,540; 4,734 | 4,657; 5,011; 5,273 | |
| Its longest stall, ms | 109; 160; 128 | 153; 224; 126 | |
| 16 KiB files on a new cluster, files/s | | 17,196; 18,203 | With extending writes overlapped too: 16,288; 15,824 |

The guess was wrong: the gain of `fio` probably came from the busy machine's scheduling delays. Overlap also
makes damage to three commits look like a torn write instead of one, so it was reverted.

## What is left

The stores alone write 1,500 to 2,100 MiB/s, but the main job only about 1,050, with two thirds of the CPU idle.
That is the rate of new space, and the job was measured while its recycling had just begun. Its many small
journal commits may be the limit instead. A run of several minutes would tell the two apart, and was not made.
