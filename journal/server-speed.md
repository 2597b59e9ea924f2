# The servers' speed

All figures are from 32-vCPU AMD EPYC virtual machines with one virtio disk (ext4 without a journal),
4 metadata servers, 6 storage nodes and 8 library clients. "Quiet" means that nothing else ran; on the
"shared" machine, CPU times are comparable but rates are not. Runs in one row alternated.

## Roofline

| | One 16 KiB file: create, write, close, rename | One 4 KiB append |
| --- | --- | --- |
| Durable round trips in sequence | 3; the close's commit overlaps the rename | 1 |
| RPCs | 3 to the shard, 3 to storage, and 3 per journal batch | 3 |
| Syncs | 9 alone; 0.3 flushes with 256 writers, 0.15 with 1,024 | 3, of 3 device operations each |
| Wake-ups in sequence | 16 alone | 4; 6 through a mount |
| Storage system calls | 84 alone | 9.3 per node |
| Payload copies per replica | 3 or 4: into and out of the socket, into the frame if it is small, into the write page | The same |
| Shard allocations | 405 of 51 KB, with the later lookup and unlink | None |
| RocksDB puts | 2.8 per shard replica; at most 1 per node | None |
| Bytes written | 55 to 60 KB | 24 KB |
| Limit | Disk: 17,000 to 21,000 files/s | Disk: 3,600 to 4,700 a second |

Round trips, wake-ups and copies are counted from the code, the rest is measured. The disk takes 1,560 to
1,870 MiB/s of direct synced overwrites (quiet), but a run without deletions writes new files, where the
host must allocate too: 800 MiB/s on the shared machine, and about 1,000 with buffered appends on a
quiet one. The main job writes 240 KB per file to recycled containers, so its limit is about 7,000 files/s.

Against that, 16 KiB files reached 14,660 and 16,902 a second with 256 writers (quiet; a third run had
12,696). With 1,024 writers they reached 13,419, 16,644 and 17,814, while `fio` on new files allowed 17,700,
16,960 and 16,980 (shared, nearly idle). So that case is at the disk's limit, and 27,000 is out of reach
on this disk; on tmpfs it was 31,588 to 35,673. Server CPU per file was 0.36 to 0.64 ms with 256 writers
and 0.27 to 0.39 ms with 1,024, before the prefetching below.

## What each change gained

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Huge pages for the heap | 16 KiB files/s on tmpfs, quiet | 21,877; 29,437; 27,869 | 31,588; 33,707; 35,673 |
| | The same on the disk | 17,145; 14,240; 14,963 | 10,973; 14,779; 15,921 |
| | Server CPU per file on tmpfs, all phases, us | 660; 456; 473 | 424; 407; 398 |
| One journal batch in flight, not two | Main job on 8 mounts, files/s, quiet | 3,555; 2,253; 2,240 | 3,555; 3,579; 2,757 |
| | Its p99, ms | 76; 116; 155 | 71; 70; 101 |
| | Shared directory on 8 mounts, files/s | 1,431; 1,492; 1,382 | 1,505; 1,509; 1,528 |
| | Its server CPU per file, us | 3,103; 2,978; 3,155 | 2,611; 2,602; 2,546 |
| | Between 7 machines, 8 writers, files/s | 433; 574; 639 | 526; 534; 500 |
| | The same with 64 writers | 2,448; 2,947; 3,066 | 2,400; 3,055; 3,193 |
| Prefetching the next free block | Shard user time per create, all phases, us, shared | 105; 99; 94 | 86; 83; 83 |
| | Client user time, us | 96; 93; 89 | 78; 78; 80 |
| | Creates/s in one directory | 15,302; 21,640; 22,249 | 24,061; 24,004; 21,845 |
| Hash tables split in 64 | Longest insertion among 4 million cached inodes, ms | 420; 353; 486 | 20; 28; 38 |

`event-loop.md` has epoll and busy polling, `disk-io.md` io_uring, and `chain-forwarding.md` fan-out.

- **Huge pages** were measured for the whole heap of every process. A storage node now starts using them
  after 32 MiB, because they add about 10 MiB to a small process. They make a short run's kernel time less
  steady: the host must supply 2 MiB at once.
- **A second journal batch** was meant to hide the network's round trip. On a busy disk it only closed
  early, queued behind the first and cost another sync. With few writers between machines it may be 10%
  faster, within the noise. The parent of "Keep one small journal batch in flight" has it.
- **Prefetching.** `operator new` had 15% of a shard's samples, 93% of them on the load of the free list's
  next pointer. Prefetching only that cache line gained half as much as prefetching the whole block.

## What did not work

| Attempt | Result |
| --- | --- |
| jemalloc or tcmalloc, whose LIFO caches should return warm blocks | Shard user time per file, us: mimalloc 123, 113, 104; jemalloc with huge pages 128, 118, 108; tcmalloc 117, 130, 135. With hundreds of requests in flight no block is warm, so a pool for coroutine frames was not built |
| ThinLTO | Shard user time per create, us: 93, 101, 102 without and 75, 98, 102 with. Not worth its link time in every test |

Not built: a B-tree for the shard's cache, whose search is 6 to 10% of a shard with one huge directory but
which adds an indirection for every inode; a remote `mkdir` with fewer commits, which would save about 2%
of a task's sequential commits; and one log for journals and data, which would halve the syncs at low rates
but keep containers alive until the next checkpoint.

## Latency beside background work

Create to rename of 16 KiB files with 8 writers, for 1.5 s. Only the shared machine was available, at a
load average of 40 to 80, so even the first row is several times slower than on a quiet disk.

| Beside it | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- |
| Nothing of this cluster | 9.8; 17.6; 11.0 | 30; 77; 28 | 36; 90; 32 |
| 8 streams of 1 MiB writes | 42; 29; 19 | 183; 241; 363 | 198; 263; 371 |
| Draining a node of 0.5 GiB, unthrottled | 12.6; 10.3; 8.4 | 26; 22; 20 | 29; 27; 38 |
| The same with `RepairThrottle` | 9.2; 8.4; 7.4 | 21; 40; 20 | 26; 47; 25 |

The throttle lowered the median in each pair, and its effect on the tail is lost in the noise. Bulk writes
hurt: six nodes share one disk queue here, and each of a commit's three device operations waits behind the
other nodes' batches of up to 2 MiB. `storage-tail-latency.md` has the remedy. Saturated
quiet runs of the main job had a p99.9 of 56 to 184 ms.
