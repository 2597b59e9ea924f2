# The wake-ups of a commit

## Problem

Against 0.2.0, everyday jobs took 0.55 to 0.95 of the time, where the target is half. Each is a sequence of commits of about 600 us
([commit-copies.md](commit-copies.md)). The main job also made 22 disk requests per file, and storage nodes used 2 ms of CPU time per file on tmpfs.

All figures are from otherwise idle 32-vCPU AMD EPYC virtual machines with Linux 6.18 and one virtio disk (one queue, ext4 without a journal).
The variants alternated in random order on one cluster, switched through shared memory. Each table is from another machine.

## The disk alone

Three polling threads commit at once. Median microseconds of 900 rounds until the last has finished. "Busy core" means that a `SCHED_IDLE`
thread spins on the core of the disk's interrupt.

| Each thread | 8 KiB | With a busy core | 132 KiB | With a busy core |
| --- | --- | --- | --- | --- |
| An overwrite without a sync | 92 | 100 | | |
| A synced overwrite | 254 | 221 | 421 | |
| **The same, and a copy in parallel** | **361** | 268 | 655 | |
| The same, and then a mark | 482 | | 735 | 581 |
| Two overwrites of one file, then `fdatasync` | 325 | 293 | | |
| The same with an asynchronous sync | 277 | | | |
| A synced extension | | | 707 | |
| **The same, and then a mark** | | | **916** | 843 |
| The same after `fallocate`, with AIO | | | 817 | 722 |

So most of a synced write is wake-ups. `RWF_DSYNC` syncs on the idle core of the interrupt, and a separate `IOCB_CMD_FDSYNC` on the submitting core, which polls.

## Sequential programs

Median microseconds, and the range of five or six runs through one mount.

| Variant | 4 KiB call | 128 KiB call | A file of `tar x` |
| --- | --- | --- | --- |
| **Unchanged** | 585 (557 to 625) | 1,312 (1,189 to 1,910) | 4,518 (4,146 to 4,970) |
| A write and then a sync, while the node polls (commit `8608e0fd`) | 578 (542 to 627) | 1,285 (1,211 to 2,347) | 4,449 (3,985 to 4,872) |
| That, and both syncs wait for both writes | 582 (519 to 668) | | 4,244 (3,908 to 5,302) |
| That, with one sync for both files (unsafe) | 543 (515 to 562) | | |
| The second row without a copy or mark (unsafe) | 508 (484 to 537) | | |
| The second row with a busy core | 557 (518 to 600) | | 4,436 (3,785 to 5,807) |
| The second row, and polling during operations of up to 3 ms instead of 1.5 | | 1,289 (1,263 to 1,847) | 4,314 (4,193 to 4,953) |
| That, and the disk's worker polls for 1.5 ms instead of 0.5 | | 1,437 (1,204 to 2,082) | |
| That without the worker's change, and `fallocate` 4 MiB ahead | | 1,223 (1,154 to 1,823) | |

The guess from the first table, a gain of 14%, was wrong: its best row wrote one file, and a copy is in a second one that needs its own sync.
No safe variant gained more than the noise, so the separate sync was removed again. Even the unsafe ones save only 7 and 13%.

The second wrong guess was that a 128 KiB call of 1.9 ms stays slow because it exceeds the 1.5 ms up to which processes poll. Every variant took
1.8 to 2.3 ms in the cluster's first round and about 1.25 later. The cause was not established; first use of memory is a candidate.

Sending 128 KiB to three polling receivers on loopback took 110 us in a test program, without encryption. `splice`, Reno, Cubic, `SO_RCVLOWAT` and larger buffers
took 111 to 148. Three sending threads took 62 to 72, which would save 3% of a call for two more polling cores.

## The saturated main job

Three runs of 2.5 or 3 s through 8 mounts. The host withheld CPU time in both series, most in the second runs on tmpfs.

| Variant | Files/s | p99, ms | Storage CPU per file, ms | Disk requests per file |
| --- | --- | --- | --- | --- |
| tmpfs, writes on threads | 1,706; 736; 1,315 | 64; 331; 107 | 1.98; 2.96; 2.09 | |
| **tmpfs, writes on the event loop** | 2,000; 784; 2,192 | 59; 161; 50 | 1.16; 1.91; 1.23 | |
| **Disk, unchanged** | 2,155; 2,251; 2,011 | 61; 63; 73 | 1.20; 1.15; 1.28 | 26; 27; 27 |
| Records from 64 KiB on in the bulk log | 2,131; 2,109; 2,117 | 80; 70; 63 | 1.24; 1.30; 1.25 | 29; 30; 30 |
| Marks instead of copies for file data | 1,979; 2,091; 1,869 | 72; 67; 72 | 1.26; 1.29; 1.37 | 27; 26; 28 |
| `fallocate` ahead | 2,235; 2,229; 2,032 | 62; 58; 70 | 1.19; 1.17; 1.26 | 27; 25; 26 |
| No copy or mark (unsafe) | 2,211; 2,115; 2,024 | 56; 55; 56 | 1.18; 1.26; 1.20 | 16; 16; 16 |

- **tmpfs.** Futex calls were a quarter of a node's profile. The measured variant called `pwritev2` for every size. The product submits writes of up to 256 KiB
  with AIO, which tmpfs completes inside the call. So the policy for slow writes and the tests' fault injection are those of a disk.
- **Disk.** Removing 40% of the requests left the rate unchanged, so they did not limit it, and merging marks of several logs was not built.
  The requests include each sync's flush request. A node's profile has 21% in context switches and wake-ups, and 17% in encryption, checksums and copies.
- An idle node woke 35 times a second and used 0.14% of a core, on another machine.

## Fewer commits per file

`tar`, rsync and SQLite each make one attribute change per file that sets the present value: `fchown`, `fchmod` and `fchown`. Answering it locally within one clock tick of
the last change would save a sixth of the commits of the first two. It was not built, because the feed would lack its `setattr` record, and the ctime would not advance.
Merging changes with the close would acknowledge them before they are durable. [commits-of-tar.md](commits-of-tar.md) has the other options.

## The limits

These come from the tables above, which are from other machines than [the final figures](../docs/performance.md).

| Target | It needs | Measured limit |
| --- | --- | --- |
| 4 KiB calls at half the time; SQLite's bulk load too | 353 us per call | The disk alone takes 361 us for three commits with copies, and 254 without. With the kernel request and the round trip, a call without any second write took 508 |
| `bwa mem` and minimap2 at half the time | 4.1 and 3.7 s, of which they compute for 2.6 and 1.1 | The same commits: 0.28 and 0.53 of their present time in calls |
| 128 KiB calls at half the time | 760 us per call | The disk alone takes 916 us for three extensions and marks, and 707 without marks |
| `tar x` in CephFS's time | 2.2 ms per file | Its 5.6 commits take 2.0 ms of the disk alone. CephFS acknowledges attribute changes and writes before they are durable |
| rsync in CephFS's time | 4.4 ms per file | Its 6.3 commits take 3.7 ms at 585 us each, and it now takes 5.4. So no hardware limit prevents this one |
| The main job at 85% of the disk with a p99 of 50 ms | | None established. The rate did not depend on the number of disk requests, 35 to 55% of the CPU time was idle or stolen, and `fio` varied by a factor of two |
