# Comparing whole versions on one machine

## Problem

Most changes after 0.1.0 were measured alone, by counts or on a loaded machine. Their sum was expected to be a gain.
Three alternating runs of `5191612` against `5e7367d` on a quiet machine with Linux 6.18 showed a loss.

| Median | `5e7367d` | `5191612` |
| --- | --- | --- |
| Saturated main job, files/s | 4,279 | 3,639 |
| Its p99, ms | 59 | 93 |
| Its CPU per file, ms | 3.16 | 3.75 |
| Its longest stall, s | 3.1 | 1.9 |
| Small reads, files/s | 49,403 | 29,710 |
| Shared directory, files/s | 2,918 | 2,203 |

Small reads lost most, and vary by only 2%.
`cost-of-fixes.md` and `mount-output.md` have related measurements; the latter counts more getattrs on Linux 6.18 than on 7.3.

`5191612` against the peers, whose runs lasted only 3 to 10 s, with a steal time of at most 1.6%:

| Case | EpochFS | Peer | Peer's runs | Ratio | Target | Share of the disk's limit |
| --- | --- | --- | --- | --- | --- | --- |
| Main job at p99 under 50 ms, files/s | 2,750; 2,750; 2,749 | CephFS | 526; 592; 645 | 4.6x | 12x, missed | 27% |
| Main job, saturated, files/s | 3,604; 3,747; 3,639 | CephFS | 526; 592; 645 | 6.1x | 12x, missed | 37% |
| 16 KiB files, private directories, files/s | 13,438; 12,577; 13,598 | CephFS | 3,740; 3,596; 3,786 | 3.6x | 5.8x (80% of the disk), missed | 50% |
| 16 KiB files, one shared directory, files/s | 2,268; 2,203; 2,072 | MooseFS | 2,797; 2,446; 2,444 | 0.9x | 2x, missed | 5% |
| Durable 4 KiB appends, one writer, per s | 1,995; 1,835; 1,900 | MooseFS | 539; 530; 548 | 3.5x | 4x, missed | 25% |
| 16 KiB files read by another client, files/s | 29,863; 29,200; 29,710 | MooseFS | 24,073; 22,160; 23,070 | 1.3x | 2x, missed | |
| 8 streams, write, MiB/s | 700; 791; 743 | CephFS | 920; 989; 880 | 0.8x | 1x, missed | Over 100% |
| 8 streams, read, MiB/s | 2,896; 3,129; 3,062 | CephFS | 1,810; 2,151; 2,062 | 1.5x | 1x | |

## Corrections of the method

- **The longest stall had changed its definition.** It seemed to rise from 0.6 s in `7c21f77` to 4 s in `5e7367d`, but only
  the latter includes verification in `max_ms`. The script now prints the maximum of each phase. Both fell:

  | Main job, 60 s, alternating | `7c21f77` | `5e7367d` |
  | --- | --- | --- |
  | Files/s | 2,020; 1,946; 2,071 | 3,319; 3,041; 2,987 |
  | Longest create to close, s | 3.1; 0.5; 1.2 | 0.32; 0.33; 0.33 |
  | Longest verification of a task, s | 10.0; 7.9; 13.3 | 3.9; 5.2; 6.1 |

- **Short `fio` runs overstate the disk.** Overwrites of 4.5 GiB for 4 s gave 1,763 MiB/s. On another machine, 12 GiB gave
  1,192, 735, 497, 1,526, 434, 537, 640 and 583 MiB/s in successive 5 s. There the main job of `f1a5a82` wrote 430 to
  1,060 MiB/s and reached 2,999 files/s. Offered 3,500 files/s for 40 s, it completed 2,049, with a p99 of 9.5 s.
- **Mounts shared the load generator's scheduler autogroup**, unlike detached mounts and those of the peers. Each now has
  its own session. The generator also became cheaper (`9c01800`). Both changes apply to the older version of each later
  comparison too. With them, `5e7367d` reaches 5,400 files/s on tmpfs, so its earlier 4,700 would have shown a false gain.

## Later commits

Each table is of its own machine, with three alternating runs. Only the second has the corrected sessions and generator.

| Case | `5e7367d` | `11556a4` |
| --- | --- | --- |
| Main job, 15 s, files/s | 4,221; 4,285; 3,635 | 4,207; 3,375; 3,642 |
| Private directories, files/s | 15,499; 15,938; 15,813 | 14,279; 14,545; 14,888 |
| Small reads, files/s | 47,267; 50,055; 50,759 | 31,293; 32,230; 32,745 |

| Case, on a disk of 750 MiB/s | `11556a4` | `4d3cb5b`, which polls under load |
| --- | --- | --- |
| Main job, 20 s, files/s | 2,840; 2,498; 2,801 | 3,461; 3,285; 3,057 |
| Private directories, files/s | 13,862; 14,173; 14,813 | 15,103; 14,323; 14,336 |
| Small reads, files/s | 30,417; 27,717; 31,704 | 39,881; 38,219; 36,507 |
| Shared directory, files/s | 2,417; 2,389; 2,351 | 2,981; 2,791; 2,990 |
| Appends per s | 2,234; 2,212; 2,378 | 2,655; 2,702; 2,288 |
| Streams, write, MiB/s | 350; 350; 330 | 605; 343; 357 |
| Streams, read, MiB/s | 2,753; 3,496; 2,908 | 2,913; 2,927; 3,313 |

The cost of a quota and default ACLs was measured on tmpfs to exclude the disk's variation (`f1a5a82`, 10 s, in ABBA order).
A run still has a standard deviation of 4%, so an interval of 1.5% on either side would need about 60 pairs.

| Main job | Files/s | Mean |
| --- | --- | --- |
| Without | 5,075; 5,289; 4,970; 5,274; 4,955; 4,784; 4,822; 5,376; 5,152; 5,186; 4,883; 5,270 | 5,086 |
| With | 4,806; 4,438; 5,162; 4,891; 4,665; 4,912; 4,939; 5,150; 4,809; 4,824; 5,104; 5,217 | 4,901 |

## Choosing the fixed rate

For `5191612`, probes of 8 s started at 92% of the saturated rate, rounded down to 250, and fell by 500 until the p99 was under 44 ms.
3,250 files/s gave 44.3 ms and 2,750 gave 30.4. That step was too coarse: 3,000 or 3,250 may meet 50 ms for a minute too.
One of the three minutes at 2,750 reached 44 ms, though.

For `4dac444`, the first rate was 80% of the worst 10 s of `5e7367d`, and each run's p99 chose the next. That failed on an
overloaded host: it started too low, at 1,500 files/s, and a run with 15% steal time at 2,000 then lowered it to 1,250.

## Figures of 0.1.0 that were not repeated

At 4,000 files/s, the main job had a p99 of 43; 36; 43 ms, in runs of only 8 s. CephFS met the limit of 50 ms at 300 files/s
and missed it at 400. The library cases ran for at most 3 s on recycled containers. That method gave 5.6 times CephFS for
private directories through mounts, where 10 s on a new cluster gives 3.8 for the same code.

| Case | EpochFS | Peer | Peer's runs | Ratio | Target | Share of the limit |
| --- | --- | --- | --- | --- | --- | --- |
| 16 KiB files, library, 256 workers, files/s | 13,582; 22,177; 16,869 | libcephfs | 5,171; 5,083; 4,845 | **3.3x** | 5x, missed | 36% |
| 16 KiB files, library, 1,024 workers, files/s | 32,152; 34,416; 31,025 | libcephfs | 4,781; 4,495; 3,714 | 7.2x | 5x | 68% |

```sh
scripts/build.sh libcephfs_benchmark                        # Needs libcephfs-dev
# CEPH_CONFS has the path of ceph.conf once for each of the 8 clients.
scripts/scale.sh one-machine none private-directories --program build/release/bin/libcephfs_benchmark \
  --bench-options="--fsync --mounts $CEPH_CONFS"
```
