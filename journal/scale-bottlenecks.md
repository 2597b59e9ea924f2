# Bottlenecks at 4,000 clients, 32 metadata servers and 600 storage nodes

`earlier-scale-runs.md` has the current figures and describes the machines. Unless a count is given, a figure
here is from one run.

## How the scenarios run

| Option | Problem |
| --- | --- |
| One controller with a remote shell to every host | Needs credentials and a shell on 150 hosts, and an invocation for each fault |
| Separate commands for load, faults and sampling | A scenario is then a sequence that someone has to time |
| **The same command on every host** | Hosts need roughly equal clocks. Each derives the fault schedule from one seed and applies it to its own nodes |

## Checking that nothing healthy fails

At first only two storms looked for evicted clients, and nothing looked at servers.

| Option | Problem |
| --- | --- |
| Search the servers' logs | They are on many hosts, and a reworded message would disable the check |
| Poll `epochfs status` | A node was later seen down for 0.1 s |
| Counters on the map leader | They have no names or times to compare with the injected faults |
| **Apply every map delta, one by one** | The blocklist does not tell an eviction from a clean exit, so evictions are one counter: those that a shard requested |

The storms passed. One restore of the large shard did not; see `large-shard.md`.

## The checker beside every scenario

Map churn, held grants, populate and recovery first ran without the promise checker. Each of its feed
acknowledgements starts a process, which registers, fetches a snapshot and ends in an epoch: up to 16 a
second on 32 shards, against the 3.3 epochs that map churn counts. Judging a history takes a core, which
disturbs a comparison of latencies, and neither can start while the shard or the map service is down.
Those scenarios now record one history without acknowledgements. With it, the map servers committed 100
epochs for 100 evictions, and the shards sent 100 snapshots.

A first failover storm failed because its times were fixed, and 4,000 clients on one host needed 17 s
to fetch their snapshots. The warm-up now counts from when they have connected. `populate` needed no
change: 1,081,296 calls were judged beside 94 million creations.

## Fixed

| Symptom | Cause | Change | Gain |
| --- | --- | --- | --- |
| 3.09 million deltas sent for 166 epochs and 4,000 clients, 4.6 per client and epoch | A session poll names the epoch at which it was sent and is answered 2.5 s later, so every shard repeated every delta | The reply carries only what the client lacked when the poll arrived | 1.6 per client and epoch under the main job; 1.1 with few sessions |
| One shard's creation rate fell from 24,000/s to 13,000/s within 9 million files | `RecallGrants` called `size()` on an intrusive list of up to 65,536 grants, for each session twice a second: a quarter of the event loop | The count is derived from the short list of revoked grants | 18,000/s. That run also had 12 clients instead of 32, so the gain of the change alone is not known |
| An empty node copied 5,800 small segments a second | 32 copies in flight for a group, each a round trip and a commit | 256 in flight; the byte limit is unchanged | 13,800/s, the listing included. The source's event loop is then saturated |
| Verifications stalled for up to 44 s in a cluster with idle CPUs | 2,000 clients on one host each fetched a 0.4 MB map snapshot at once. The host dropped packets, some connections backed off, and sessions opened behind the queued snapshots | The benchmark starts four clients at a time on each event loop | Longest verification in the 30-minute run with faults: 4.9 s |

For the last one, the first guesses were wrong: starvation behind cross-shard locks, then a lost
wake-up in the accept loop. Logging slow calls showed only `OpenSession` timeouts on single
connections, and `/proc/net/tcp` showed megabytes queued on sockets in retransmission. Real clients
are on separate hosts, and 4,000 mounts on 46 hosts start at once without that effect.

## Not fixed

- **The shard of the shared output directory.** Its listings saturated it at 9,243 files/s, while the mean
  of all metadata servers was 0.33 cores. With the blocks of `large-directories.md`, the cluster reaches
  25,192. From about 18,000, that shard's ordinary requests keep its loop busy and decide the p99;
  `tail-latency.md` has its profile. Splitting a directory over shards is not built.
- **One slow client host decides the p99.** A host has 2% of the samples. With 20,000 files/s
  offered, one of 47 hosts had a p99 of 11 s and the others 154 to 859 ms. That run verified 20,098
  files/s without the shared listing, with a p99 of 2.7 s. At 7,000 files/s with the listing, that
  host had 1.2 s, the others 93 to 128 ms, and all together 275 ms. Later runs omit it.
- **One disk under 600 nodes.** Few appends share a commit, because each node gets only a few tens a
  second. `storage-tail-latency.md` has the changes that lowered the p99 sixfold, and what remains. A
  commit shared between processes was not tried, because it would not help a real cluster.
- **Session polls.** They take about 5% of the processor time; see `session-polls.md`.
- **A restart under load lists much of a huge group.** An idle node with 15 million segments was healthy
  0.9 s after SIGKILL, and one with 40 writers after 15 s. By the code, each of the 61 digests that
  differs costs a listing of 246,000 segments; this was not profiled. With 64 groups it is 3,800.
