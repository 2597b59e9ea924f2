# What the mount's redesign cost

The hidden inode, the lock fences and the grant log add work to common calls, so each could have slowed the main job.
None has a measurable cost there.

All runs used one otherwise idle virtual machine: 32 vCPUs of an AMD EPYC, Linux 6.18, FUSE without io_uring, data on disk.
Each had a new default cluster (4 metadata servers, 6 storage nodes, 8 mounts), and at most 0.1% steal time. In a checkout of each commit:

```sh
scripts/build.sh epochfs
scripts/scale.sh one-machine /var/tmp main --seconds 60   # 15 for the single changes
```

Each of three rounds ran 0b0c266, then 8da4512, and then the six commits between them, in another order each time.
All 24 runs had no failed call and no verification failure.

## In total

| Saturated, 60 s | 0b0c266 (0.2.0) | 8da4512 | Ratio of the medians |
| --- | --- | --- | --- |
| Files/s | 1,300; 1,286; 1,322 | 1,275; 1,317; 1,317 | 1.01 |
| Files/s in the worst 10 s | 1,266; 1,238; 1,286 | 1,254; 1,278; 1,285 | 1.01 |
| CPU time per file, ms | 14.88; 15.02; 14.68 | 15.12; 14.75; 14.77 | 0.99 |
| p99, ms | 57.9; 57.1; 61.3 | 57.9; 57.1; 63.2 | 1.00 |
| p99 in the worst 10 s, ms | 64.5; 62.9; 78.6 | 63.4; 62.7; 84.9 | 0.98 |
| Longest create to close, ms | 160; 163; 203 | 163; 183; 142 | 1.00 |
| Longest verification of a task, s | 2.6; 3.2; 3.0 | 3.1; 2.9; 2.9 | 0.97 |

## Each change

Saturated, 15 s. A ratio compares the median with that of the row above, so it includes the smaller commits between them.
The first row is compared with the 60 s runs of 0b0c266.

| Commit | Files/s | Ratio | CPU ms per file | Ratio | p99, ms | Longest stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| 024756e: privileges, `statfs` counts | 1,296; 1,320; 1,289 | 1.00 | 14.59; 14.62; 15.00 | 0.98 | 65; 55; 62 | 3.8; 2.6; 2.5 |
| 92f8135: the grant log's parent | 1,337; 1,244; 1,307 | 1.01 | 14.15; 15.36; 14.67 | 1.00 | 68; 62; 56 | 1.8; 2.7; 2.5 |
| c6a7f20: grant log | 1,271; 1,355; 1,332 | 1.02 | 15.26; 14.28; 14.04 | 0.97 | 60; 58; 64 | 2.2; 2.4; 3.0 |
| dcd64be: hidden inode | 1,323; 1,352; 1,308 | 0.99 | 14.41; 14.37; 14.66 | 1.01 | 53; 59; 55 | 2.0; 3.3; 1.9 |
| 943b914: locks | 1,332; 1,248; 1,298 | 0.98 | 14.29; 15.20; 14.86 | 1.03 | 62; 61; 58 | 2.5; 2.8; 2.3 |
| f9b47a2: shard health | 1,304; 1,330; 1,327 | 1.02 | 14.86; 14.55; 14.67 | 0.99 | 54; 57; 54 | 1.8; 2.2; 2.3 |

Every ratio lies within the noise: one commit's rates differ by up to 7%, and its CPU times by up to 9%.

The main job neither maps nor locks files, so these figures do not cover programs that do. Commits after 8da4512 were not timed,
among them 571fabb, which signs frames with another library. The speed that [earlier fixes cost](cost-of-correctness.md) has not returned.
