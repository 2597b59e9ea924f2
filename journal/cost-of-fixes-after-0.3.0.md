# What the fixes after 0.3.0 cost

The main job ran through 8 mounts for 60 s, with `scripts/scale.sh one-machine /dev/shm main --seconds 60`, on an idle virtual machine with 32 EPYC vCPUs. The two builds alternated, three runs each.

| Commit | Files/s | CPU ms per file | p99 in ms |
| --- | --- | --- | --- |
| `cafca7f1` | 2,922, 2,929, 2,921 | 6.72, 6.70, 6.70 | 50.6, 49.5, 55.6 |
| `717a6d63` | 2,938, 2,962, 2,942 | 6.66, 6.70, 6.69 | 50.3, 47.4, 52.2 |

The fixes cost this job nothing measurable. The steal time was at most 0.1%. An earlier series had up to 25%, and its rates varied by a factor of 2.5 for that reason alone.

Costs outside the main job are in the reports of their [bugs](bugs).
