# Profile-guided optimization

## Problem

User code is 60% of a mount's event loop and more of a shard's, and no function has 3%. A lightly loaded process runs it with cold caches after
each wake-up. Inlining and code layout are then the only changes that reach all of it.

## Trial

Commit `18f43ce6` was built with `-fprofile-generate`, trained with the main job on 4 mounts, saturated and at 300 files/s, and built again with `-fprofile-use`.
Two clusters with 8 mounts each then served 400 files/s on tmpfs at the same time, on a 32-vCPU Xeon that other work kept busy.

| Build | CPU of servers and mounts, ms per file | Create to close: p50, ms |
| --- | --- | --- |
| `-O2` | 6.61; 6.09; 5.67 | 3.9; 3.8; 5.1 |
| With the profile | 5.93; 5.61; 5.31 | 3.5; 3.0; 3.7 |

The gain is 6 to 10%. Merge the profile with `--sparse`, or code that the training never ran is optimized for size. Pass
`-mllvm -static-func-full-module-prefix=false` to both builds, or the profile of an anonymous namespace depends on the checkout's path. A mount writes its profile only if it is unmounted.

## Decision

It is not used. Each build of the program takes 56 minutes of CPU time, so there are two ways, and neither is worth 8%:

| Way | Cost |
| --- | --- |
| Commit the profile | 3.4 MB that each change outdates, and a complete rebuild after each update |
| Train while packaging | A second build and a cluster as root, and the package would differ from the tested program |

ThinLTO was not measured. The counters did show that `Bytes::Copy` and `Concatenate` were loops instead of calls of `memcpy`.
