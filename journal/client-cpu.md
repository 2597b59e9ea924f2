# The CPU time and packets of a lightly loaded client

## Problem

Among 4,000 mounts, each makes 5 files a second, so every request finds its thread asleep, its CPU caches cold and its
connections idle. A mount spent 4.9 ms of CPU time and 50 packets per file, on hosts whose virtual network costs 60 to
90 us per packet.

## The limit

`strace` of one mount in the main job gives about 11 calls per file: 6 appends, 1 read, and one each of create, commit
with rename, and remove; lookups, polls and releases are 1.4 together. So the protocol needs 22 packets, about 4 more for
large payloads, and a final acknowledgement for each burst on a connection. With the kernel's requests, a mount wakes 19
times per file.

| Share of a mount's profile | Before | After |
| --- | --- | --- |
| Context switches and waking other threads | 27% | 28% |
| Zeroing new pages | 20% | 7%, while the cache warms up |
| The rest of the kernel | 19% | 22% |
| Our code; no function above 1% | 22% | 27% |
| Allocator; protobuf; Prometheus; checksums | 3.4; 1.6; 0.6; 1.0% | 4.6; 1.9; 0.8; 0.9% |

The profiles are from 4 mounts at 200 files/s and from 32 at 556, both on a busy machine. `data-cache.md` and
`polling.md` cover the two large costs.

## Changes

| Change | Gain | Cost |
| --- | --- | --- |
| `TCP_QUICKACK=0` before a write that follows 40 ms without one | Packets without data, per file in the whole cluster: 12.0; 13.0; 12.5 to 10.2; 9.4; 9.6 | One system call per burst, and two more expired ACK timers per file. No CPU gain on loopback |
| Idle connections last 4 minutes, not 1 | By calculation for 600 nodes, files that open a connection fall from 35% to 0.1%. Each saves two round trips | 16% more connections. `fsck` had to retry a connection that a rebooted host had lost |
| A frame's checksum starts with its payload, so a writer reuses the record's checksum | Passes over a written payload in the client: 4 to 1 | |
| A read's response has no checksum besides the frame's; the node computed both from one buffer | Passes in the client: 2 to 1. In the node: 3 to 2 | |

The checksums were expected to matter and do not: all passes together were 1% of the profile.

## What did not work

Eight mounts ran one job at 320 files/s, two with each variant, so all had the same background load. CPU time of a pair per
file of the job, in ms, in four consecutive runs. Commit 8a57335 has the code.

| Variant | Guess | CPU time |
| --- | --- | --- |
| Unchanged | | 0.58; 0.51; 0.48; 0.47 |
| A LIFO cache of blocks up to 2 KiB before mimalloc | Coroutine frames would reuse warm memory | 0.61; 0.48; 0.48; 0.49 |
| The timeout in `epoll_pwait2`, without a timerfd | Cancelled timeouts wake the loop | 0.61; 0.50; 0.52; 0.52 |
| No huge pages in the heap | Less zeroing | 0.53; 0.56; 0.52; 0.57 |

## Not built

| Option | Why not |
| --- | --- |
| A request inside the handshake | Without the server's challenge it could be replayed, and it would go to an unauthenticated server. New connections are now rare |
| Delayed releases | Separate releases are 0.2 messages per file |
| Longer polls for unused sessions | On 32 shards, polls are about 8 packets per file by calculation. But the lease would lapse, so the next path lookup would wait for the shard, and less than half of those packets would go. See `session-polls.md` |
| Several epochs per map reply | Epochs are 300 ms apart and must arrive within 250 ms. They cost 2 packets per file |
| Static protobuf; counters of our own | The whole libraries are 1.9% and 0.8%. Debian has no static mimalloc |
