# What the fixes after 7726553 cost

Three alternating runs of 7726553 and e2bebea on an otherwise idle 32-vCPU machine, with steal time below 5%:

```sh
scripts/scale.sh one-machine DIRECTORY main small-reads,shared-directory,appends,streams --seconds 10
```

| Through 8 mounts, per second | 7726553 | e2bebea | Ratio of the medians |
| --- | --- | --- | --- |
| Main job, saturated, files | 3,229; 2,592; 2,744 | 1,245; 1,178; 1,026 | 0.43 |
| Its CPU time per file, ms | 4.6; 4.2; 4.8 | 15.5; 16.3; 18.0 | 3.6 |
| Its p99, ms | 195; 225; 190 | 41; 56; 53 | |
| Creates in private directories | 15,663; 15,374; 14,593 | 8,596; 7,947; 7,007 | 0.52 |
| Small reads | 52,060; 50,571; 49,105 | 32,169; 31,464; 29,289 | 0.62 |
| Creates in a shared directory | 3,115; 2,504; 2,701 | 2,747; 2,701; 2,719 | 1.01 |
| Appends | 2,488; 2,632; 2,178 | 2,556; 2,574; 2,403 | 1.03 |
| Stream writes, MiB | 598; 370; 546 | 362; 358; 336 | 0.66 |
| Stream reads, MiB | 3,235; 3,382; 3,328 | 3,066; 2,749; 3,478 | 0.92 |

The main job ran without an error, at about twice the 556 files/s that the lab needs on average.

The fixes were not timed alone. The largest part is probably that the kernel gets no entry or attribute timeouts, which
quadrupled its requests in [an earlier measurement](directory-cache.md). Each frame is also [signed](signed-frames.md).
The cost at the design size is unknown; exact directory times send more requests to the shards there.
