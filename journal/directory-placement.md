# Placement of new directories

## Problem

With Zipf(1.0) over 256 parents, the busiest parent gets 16% of the tasks, while a shard's share at 32
shards is 3%. But a directory on another shard than its parent costs a two-phase commit to create and
another to remove.

## Options

Measured in the simulator with `DirectoryPlacementTest.BalancesAZipfLoadOverAllShards`, one seed: 32
shards, 2,000 tasks/s, 6,000 tasks after a warm-up, so the mean is 187.5 tasks per shard. The parents
are spread evenly in every case.

| Policy | Tasks on the busiest shard | Ratio to the mean | Remote directories |
| --- | --- | --- | --- |
| Always the parent's shard | 1,086 | 5.79 | 0% |
| Offload above 1.5 times the mean load | 271 | 1.45 | 22% |
| **Offload above 1.15 times the mean load** | 205 | 1.09 | 31% |
| Always round robin | 191 | 1.02 | 97% |

The other rows result from changing `kMaxLoadToMeanRatio` and `kMaxSpreadDepth`. The chosen ratio is
within 7% of round robin's balance with a third of its two-phase commits. `mount-speed.md` has the
effect on the main job with real processes.

Loads are not in the cluster map, where each change would be an epoch. A busy shard samples up to 32
peers twice a second, so an idle cluster sends nothing. The destination is random, weighted by spare
load, so that busy shards do not all choose the same peer between samples.
