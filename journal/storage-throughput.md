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

So the belief in `storage-container-log.md`, that one write in flight reaches the disk's limit, was wrong
for overwrites: it was compared with an `fio` that also had one. The data log now has up to three, but a
batch overlaps only from 256 KiB on. An earlier attempt without that condition lost, because small
appends shared fewer syncs (`commit-latency.md`). The price is the journal log's: damage to the last three
commits before a crash looks like a torn write.
