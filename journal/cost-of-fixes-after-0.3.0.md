# What the fixes after 0.3.0 cost

The main job ran through 8 mounts for 20 s, with `scripts/scale.sh one-machine /dev/shm main --seconds 20`, on a virtual machine with 32 EPYC vCPUs. The two builds alternated.

| Pair | `cafca7f1`: files/s | CPU ms per file | Steal time | `918fcad0`: files/s | CPU ms per file | Steal time |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,132 | 10.0 | 24.7% | 1,882 | 8.24 | 7.5% |
| 2 | 1,640 | 8.2 | 17.8% | 2,599 | 6.86 | 0.1% |
| 3 | 2,762 | 6.59 | 0.1% | 2,815 | 6.71 | 0.1% |

Only the runs without steal time are comparable. They show no difference in the rate, and 2% to 4% more CPU time per file. With one such run of `cafca7f1`, that is within the noise.

Costs outside the main job are in the reports of their [bugs](bugs).
