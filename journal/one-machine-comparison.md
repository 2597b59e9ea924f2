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

The loss has not been bisected. Small reads lost most and vary by only 2%, so they suit a bisection.
`cost-of-fixes.md` and `mount-output.md` have related measurements; the latter counts more getattrs on Linux 6.18 than on 7.3.

## Choosing the fixed rate

Probes of 8 s started at 92% of the saturated rate, rounded down to 250, and fell by 500 until the p99 was under 44 ms.
3,250 files/s gave 44.3 ms and 2,750 gave 30.4. That step was too coarse: 3,000 or 3,250 may meet 50 ms for a minute too.
One of the three minutes at 2,750 reached 44 ms, though.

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
