# What the fixes after 7726553 cost

Three alternating runs of 7726553 and df265b9 on an otherwise idle 32-vCPU machine, with steal time below 5%:

```sh
scripts/scale.sh one-machine DIRECTORY main small-reads,shared-directory,appends,streams --seconds 10
```

| Through 8 mounts, per second | 7726553 | df265b9 | Ratio of the medians | That ratio at e2bebea |
| --- | --- | --- | --- | --- |
| Main job, saturated, files | 4,758; 4,076; 4,482 | 1,247; 1,122; 1,274 | 0.28 | 0.43 |
| Its CPU time per file, ms | 3.9; 4.4; 4.1 | 15.5; 16.5; 15.4 | 3.8 | 3.6 |
| Its p99, ms | 54; 64; 60 | 51; 60; 50 | | |
| Creates in private directories | 16,785; 17,518; 17,993 | 7,726; 6,618; 8,037 | 0.44 | 0.52 |
| Small reads | 51,032; 50,451; 54,415 | 32,226; 28,424; 32,110 | 0.63 | 0.62 |
| Creates in a shared directory | 2,950; 3,126; 2,993 | 1,671; 1,449; 1,672 | 0.56 | 1.01 |
| Appends | 2,714; 2,129; 2,687 | 1,549; 1,579; 1,612 | 0.59 | 1.03 |
| Stream writes, MiB | 485; 457; 568 | 465; 587; 446 | 0.96 | 0.66 |
| Stream reads, MiB | 3,191; 3,128; 2,880 | 3,204; 3,049; 3,275 | 1.02 | 0.92 |

The last column is from the same method on another machine, where the main job's medians were 2,744 at 7726553 and 1,178 at e2bebea.

The main job ran without an error, at about twice the 556 files/s that the lab needs on average.

The fixes were not timed alone. The largest part is probably that the kernel gets no entry or attribute timeouts, which
quadrupled its requests in [an earlier measurement](directory-cache.md). Each frame is also [signed](signed-frames.md).
Appends and the shared directory probably lost their speed to the second sync of each commit, which followed e2bebea.
The cost at the design size is unknown; exact directory times send more requests to the shards there.

## At d6abb15

The same method, with steal time below 2%:

| Through 8 mounts, per second | 7726553 | d6abb15 | Ratio of the medians |
| --- | --- | --- | --- |
| Main job, saturated, files | 4,190; 2,693; 4,386 | 1,201; 1,094; 1,212 | 0.29 |
| Its CPU time per file, ms | 3.9; 4.2; 3.9 | 16.2; 17.4; 15.9 | 4.1 |
| Creates in private directories | 15,619; 14,806; 15,268 | 7,897; 7,419; 6,950 | 0.49 |
| Small reads | 52,504; 57,380; 55,104 | 32,384; 31,255; 29,794 | 0.57 |
| Creates in a shared directory | 2,942; 2,640; 3,285 | 1,711; 1,427; 1,530 | 0.52 |
| Appends | 2,575; 2,733; 2,796 | 1,645; 1,293; 1,658 | 0.60 |
| Stream writes, MiB | 565; 340; 613 | 340; 356; 324 | 0.60 |
| Stream reads, MiB | 3,110; 3,101; 3,171 | 2,941; 2,998; 3,580 | 0.96 |

Only stream writes changed much since df265b9. Their runs vary widely, and the cause was not isolated. The candidates are the
storage nodes' bound on pending appends and the [atomic split writes](split-writes.md).

## At 5a77f55

The same method. The second run of 7726553 had 10% steal time in the main job, and the others at most 3.5%.

| Through 8 mounts, per second | 7726553 | 5a77f55 | Ratio of the medians |
| --- | --- | --- | --- |
| Main job, saturated, files | 2,813; 1,963; 2,462 | 987; 1,174; 1,160 | 0.47 |
| Its CPU time per file, ms | 4.1; 6.0; 4.3 | 17.6; 16.5; 16.7 | 3.9 |
| Creates in private directories | 15,733; 14,858; 15,348 | 7,660; 7,627; 7,954 | 0.50 |
| Small reads | 52,027; 46,272; 53,542 | 32,573; 30,703; 32,244 | 0.62 |
| Creates in a shared directory | 3,444; 2,368; 3,141 | 1,494; 1,665; 1,640 | 0.52 |
| Appends | 2,683; 2,583; 2,490 | 1,392; 1,585; 1,598 | 0.61 |
| Stream writes, MiB | 372; 350; 374 | 447; 355; 379 | 1.02 |
| Stream reads, MiB | 3,114; 3,290; 3,378 | 2,897; 3,539; 3,325 | 1.01 |

The ratios of the main job and of stream writes rose mainly because 7726553 was slower in these runs. The rates are about those of d6abb15.

## At 5d990cd

The same method. The second run of 7726553 and the third of 5d990cd had 6 to 9% steal time, and the others below 2%.

| Through 8 mounts, per second | 7726553 | 5d990cd | Ratio of the medians |
| --- | --- | --- | --- |
| Main job, saturated, files | 4,053; 2,792; 4,098 | 1,118; 1,222; 964 | 0.28 |
| Its CPU time per file, ms | 4.1; 4.7; 3.8 | 15.9; 15.1; 14.8 | 3.6 |
| Creates in private directories | 15,622; 13,645; 15,055 | 7,144; 7,346; 6,007 | 0.47 |
| Small reads | 49,102; 52,670; 49,357 | 28,544; 30,156; 21,960 | 0.58 |
| Creates in a shared directory | 2,871; 2,511; 3,052 | 1,404; 1,552; 1,402 | 0.49 |
| Appends | 2,360; 2,499; 2,518 | 1,140; 1,493; 1,255 | 0.50 |
| Stream writes, MiB | 543; 357; 485 | 338; 320; 343 | 0.70 |
| Stream reads, MiB | 3,261; 3,496; 3,056 | 2,739; 3,290; 3,230 | 0.99 |

The medians are 3 to 21% below those of 5a77f55, with appends losing the most. The two commits did not run side by side.
