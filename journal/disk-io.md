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

## The first decision

Direct I/O on a worker thread stayed. It had the best median rate and p99 on the main job, although the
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

## Linux AIO

On Linux 7.3, the saturated main job spent 97 us of a worker's CPU time and 3.4 of its context switches on each commit, and
70 us more waiting for a core. With an asynchronous write, a kernel thread on the core of the disk's interrupt does the sync,
so no idle core is woken before the reply. AIO has that path as io_uring does, and container runtimes allow it.

`commit-latency.md` has the method. CPU times include all kernel workers.

| Case | Threads | AIO |
| --- | --- | --- |
| Main job, saturated, files/s | 3,886; 3,823; 4,078 | 3,818; 4,219; 4,401 |
| Its journal commit; data commit; create, us | 726; 656; 3,923 | 604; 532; 3,519 |
| Its CPU per file on nodes and kernel workers, us | 968 | 813 |
| Appends/s | 1,953; 2,318; 2,246 | 2,626; 2,206; 2,502 |
| Their commit, us | 300 | 239 |
| Shared directory on a busy machine, files/s | 1,269; 1,271; 1,177 | 1,225; 1,590; 1,530 |
| CPU per file at 556 files/s without polling, at about 10% steal, ms | 13.0 | 10.7 |

The main job's AIO column also had Reno, which had no effect in other runs. A first prototype, in another run, shortened
commits by 26 to 28%. In a trace of the store's benchmark, `ext4_sync_file` ran between `io_submit` and the completion; for 1 to 2%
of the writes it ran inside `io_submit`.

ext4 updates the mtime in spite of `RWF_NOWAIT`, which can wait for its journal. Sending the first write of each clock tick to a
thread would avoid that, but lost much of the gain: a journal commit took 1,154 us with that rule and 975
without, at 19% steal. So only a file with a recent fast write uses AIO. Neither ext4 with a journal nor XFS was measured.

### When AIO is slower

The kernel thread cannot leave its core. While other processes overloaded that core, a commit took 11,305; 12,445; 13,067 us,
against 873; 1,006; 941 on threads. So the write after a slow one uses a thread, and repeated losses suspend AIO.

| Policy | Shared directory, busy machine, files/s | In another run | Appends/s with 16 busy processes on that core |
| --- | --- | --- | --- |
| Always threads | 1,164; 1,060; 1,137 | 1,269; 1,271; 1,177 | 226; 255 |
| Always AIO | 1,390; 1,418; 1,461 | 1,241; 1,742; 1,536 | 65; 65 |
| Suspend above a mean loss of 0.2 ms | 1,198; 1,305; 1,288 | | |
| **Above 1 ms** | | 1,225; 1,590; 1,530 | 215; 320 |

The first limit was the usual gain per write. It overlooked that writes on threads have outliers too.

## Completions on tmpfs

A write to tmpfs completes inside `io_submit`, but the node still signalled its eventfd, polled and read it. It now calls `io_getevents` before it blocks.
Two clusters with 12 mounts each served 100 files/s at the same time, on a busy machine:

| Storage nodes, per file | Before | After |
| --- | --- | --- |
| `epoll_wait`; `read` | 34.7; 16.6 | 19.5; under 0.2 |
| CPU time, ms | 3.06; 3.61; 3.44 | 3.17; 3.40; 3.30 |

That is a quarter of the system calls, but the gain in time is within the noise. The calls never blocked, and the nodes' 25 wake-ups per file remain.

## What a commit costs on a disk

In a run at a twelfth of the design size, a file took 10 commits and 53 disk requests. Submitting and completing them was about a third of the storage hosts' busy time, mostly in kernel threads.
Each commit has two synced writes, and on ext4 without a journal each of those is a write, usually the inode for its mtime, and a flush. Nothing here was changed:

| Option | Why not |
| --- | --- |
| One flush for a commit and its copy | They are in two files, and a sync of one promises nothing for the other. A copy inside the container is a new format, and is lost with that file |
| One `io_submit` for both | The kernel merges submissions only from three requests on |
| No `statx` after a commit, which is 3 to 5% of a node's profile | The descriptor's link count would miss a container that was moved away |
| Fewer journal commits | See below |

A trial made each shard leave a minimum interval between its journal batches. The saturated main job on tmpfs, on an idle 32-vCPU EPYC machine, in three rounds of 5 s. The first run was also the machine's first:

| Interval | Files/s | CPU ms per file: storage nodes | Shards |
| --- | --- | --- | --- |
| **None** | 2,195; 2,816; 2,884 | 1.54; 1.15; 1.12 | 0.87; 0.73; 0.70 |
| 1 ms | 2,504; 2,793; 2,855 | 1.12; 1.07; 1.08 | 0.78; 0.70; 0.69 |
| 2 ms | 2,815; 2,833; 2,876 | 1.01; 1.02; 0.99 | 0.65; 0.63; 0.63 |

It saves 3% of the CPU time and gains no rate. A few sequential callers would wait for the interval, and between machines the batches are further apart anyway.
