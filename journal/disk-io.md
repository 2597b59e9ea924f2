# How a storage node writes and syncs

## Problem

Every commit of a storage node is one synced write, and a small file waits for three commits in
sequence. The first version used direct I/O with `RWF_DSYNC` on a worker thread without comparing it.

## Options

All four are in the commit "Add buffered, io_uring and inline variants of the synced write", selected
by `EPOCHFS_DISK_IO`. Each recycles container files in the same way.

| Variant | Commit |
| --- | --- |
| Direct | `pwritev2(RWF_DSYNC)` on an `O_DIRECT` file, on a worker thread |
| Buffered | The same without `O_DIRECT`, which the kernel runs as a write and an `fdatasync` |
| io_uring | The direct write, submitted and completed on the event loop |
| Inline | The direct write, blocking the event loop. It shows what the worker's two wake-ups cost |

Three alternating runs on an otherwise idle 32-vCPU virtual machine (ext4 without a journal, one virtio
disk), with 4 metadata servers, 6 storage nodes and 8 library clients, without busy polling:

| Case | Direct | Buffered | io_uring | Inline |
| --- | --- | --- | --- | --- |
| 4 KiB appends/s, one writer | 1,765; 1,708; 1,407 | 1,367; 1,691; 1,424 | 1,622; 1,806; 1,628 | 1,827; 1,760; 1,666 |
| Storage CPU per append, us | 821; 831; 1,003 | 1,134; 863; 1,032 | 714; 609; 694 | 700; 716; 708 |
| Context switches per append | 22 | 21 to 23 | 11 to 12 | 13 |
| 16 KiB files/s, new containers | 8,706; 17,208; 14,611 | 17,510; 15,429; 16,032 | 16,776; 17,853; 16,011 | |
| Main job, files/s, recycled containers | 4,232; 5,072; 5,571 | 5,053; 4,187; 4,723 | 4,725; 4,397; 4,693 | |
| Its p99, ms | 91; 44; 43 | 71; 76; 68 | 66; 87; 64 | |
| Its storage kernel time relative to direct | 1 | 1.34; 1.43; 1.39 | 0.82; 1.00; 1.02 | |

The main job ran for 11 s of warm-up and 3 s of measurement, and the host withheld CPU time during it.
io_uring's context switches omit those of the kernel's own workers, which do its flush.

## Decision

Direct I/O on a worker thread stays. It has the best median rate and p99 on the main job, although the
ranges overlap.

- io_uring saves a quarter of the CPU time of a lone append, and may gain a few percent on small files.
  That does not pay for a second path: container runtimes and hardened kernels often forbid it.
- Buffered writes cost 40% more kernel time, and their memory is outside the node's budget. They did
  avoid the main job's disk reads, which are under 2% of its bytes.
- The inline write gains 3 to 18%, but a disk stall would stop reads and heartbeats. Busy polling
  (`event-loop.md`) gains more.

## A wrong guess: two device operations per commit

A synced overwrite was expected to cost a write and a flush. A test program that counts its context
switches showed three waits (2.98 per write), and the profile has `ext4_sync_inode_metadata` under each
commit. Without a journal, ext4 also writes the inode whenever the write has changed its mtime, and
`fdatasync` does the same. A process cannot suppress that update. Flushing the device through another,
unchanged file would avoid it, but is durable only on some file systems, so it was not built. The device's own counters later showed
two operations per commit after all (`commit-latency.md`).
