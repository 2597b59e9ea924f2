# The baseline

Commit `7c21f77` ("Force a stream recovery in the barrier test", tag `baseline`) is the first in which
every component runs as its own process and the main job passes through mounts. Nothing in it was
tuned. Later versions are measured against it; `docs/performance.md` has the current figures.

## Figures

One run each, on a 32-vCPU AMD EPYC virtual machine with one virtual disk, whose host withheld 5 to
20% of the CPU time. Each system had 6 storage daemons, 3 replicas and 8 FUSE mounts. EpochFS and
CephFS 16.2 had 4 metadata servers, with the parent directories pinned across CephFS's ranks. The
peers got an `fsync` before each `close`, which MooseFS acknowledges before it has synced.

| Case | `baseline` | CephFS | MooseFS 3.0 |
| --- | --- | --- | --- |
| Main job, saturated, files/s | 1,248 | 320 | 1,313 |
| Its p99 create-to-close, ms | 242 | 818 | 91 |
| 16 KiB files, private directories, files/s | 7,763 | 2,679 | 2,536 |
| 16 KiB files, one shared directory, files/s | 769 | 245 | 2,139 |
| Small files read by another client, files/s | 21,176 | 5,684 | 20,416 |
| Durable 4 KiB appends, one writer, per s | 757 | 197 | 446 |
| 8 streams, write / read, MiB/s | 500 / 1,696 | 595 / 913 | 340 / 1,470 |

The baseline is at 3.9 times CephFS on the main job, and far from the 50 ms limit for p99 when it is
saturated.

## Functional checks

These ran on a machine that other work kept saturated, so their times are upper bounds.

| Check | Result |
| --- | --- |
| Main job for 60 s through 8 mounts; through 200 library clients | 541 and 676 files/s; no error, no verification failure, and all three consumers matched |
| `cp -a /usr/include`, then `diff -r` and `rm -r` through another mount | 467 s, 50 s and 91 s; equal, and the space came back |
| 600 storage nodes, 32 metadata servers and 4,000 clients on one machine | 300 files/s |

Half of the time of `cp -a` was in `setattr`. In the main job, listing the shared output directory
dominated verification, with a p99 of 17 s.
