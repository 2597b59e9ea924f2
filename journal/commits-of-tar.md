# The six commits of a file in `tar x`

## Problem

As root, `tar x` makes one create, 1.6 writes, `utimensat`, `fchown` and `fchmod` for each file, and each is durable before it returns.
rsync also renames. The guess was that the attribute changes are slow because they pass through the shard, and that a file's exclusive
writer should append them to its own stream.

## Timeline

[commit-copies.md](commit-copies.md) has the method. Median microseconds since the mount read the request, for 600 files:

| Step | Attribute change | The same, servers poll | Write | The same, servers poll |
| --- | --- | --- | --- | --- |
| The shard or the mount sends to the nodes | 136 | 65 | 68 | 62 |
| The last node has the request | 315 | 115 | 288 | 173 |
| It has synced | 775 | 524 | 774 | 613 |
| The mount answers the kernel | 917 | 600 | 825 | 655 |
| It reads the next request | **983** | **650** | **899** | **693** |

The guess was wrong. A third of the time was wake-ups. A server polled only after 100 ms of closely spaced requests, but `tar` changes its
shard with each directory, and its storage nodes with each file.

| Variant | Three alternating runs, s |
| --- | --- |
| Marks | 5.60; 5.05; 5.33 |
| Commit copies | 5.00; 4.26; 4.75 |
| **Copies, and a server polls from the first request of a polling client** | 4.90; 3.29; 3.10 |
| The same without any mark or copy (unsafe) | 3.57; 3.88; 2.19 |

Such a server polls only while the machine has an idle core, until it has seen those 100 ms itself. The measured variant lacked that condition.

## Not built

| Option | Why |
| --- | --- |
| Attribute changes in the writer's stream | Once the servers poll, a change through the shard is no slower than a write. It would save one round trip of a slow network, but every shard path that reads a mode or an owner would have to revoke the writer first, and recovery would have to order feed records |
| Omitting an `fchown` to the same owner | It changes the ctime, which other clients must see after a crash too |
| A second journal batch in flight on a slow network | By estimate, a mutation would wait for 1.25 batches instead of 1.5. With 4,032 mounts, it would add 7% to the packets, which limit that cluster's rate. On one machine it gained nothing ([commit-latency.md](commit-latency.md)) |

The limit is 5.6 commits of at least 500 us, or 2.8 ms per file on that machine, before the 16 other requests of a file.
