# Bottlenecks at 4,000 clients, 32 metadata servers and 600 storage nodes

docs/sizing.md has the current figures and describes the machines. Unless a count is given, a figure
here is from one run.

## How the scenarios run

| Option | Problem |
| --- | --- |
| One controller with a remote shell to every host | Needs credentials and a shell on 150 hosts, and an invocation for each fault |
| Separate commands for load, faults and sampling | A scenario is then a sequence that someone has to time |
| **The same command on every host** | Hosts need roughly equal clocks. Each derives the fault schedule from one seed and applies it to its own nodes |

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

- **Listing the shared output directory.** At R files/s it has about R entries and is listed R/80
  times a second, by one shard. That shard's event loop was saturated at 9,200 files/s, while the
  mean of all metadata servers was 0.33 cores. 20,000 files/s needs 5 million entries a second, at
  least 150 MB/s from one host, which is about what one test machine can send at all. A client's
  cached listing would not help: each client lists once in 16 s, and entries live for 10 s. Splitting
  a directory over shards would; the entry keys allow it, but it is not built.
- **The latency of a 64 KiB file.** It is nine durable operations in sequence. One takes 6.7 ms on an
  idle cluster of these machines, which leaves little of the 100 ms limit for queueing.
- **One slow client host decides the p99.** A host has 2% of the samples. With 20,000 files/s
  offered, one of 47 hosts had a p99 of 11 s and the others 154 to 859 ms. That run verified 20,098
  files/s without the shared listing, with a p99 of 2.7 s. At 7,000 files/s with the listing, that
  host had 1.2 s, the others 93 to 128 ms, and all together 275 ms. Later runs omit it.
- **One disk under 600 nodes.** Few appends share a commit, because each node gets only a few tens a
  second. `storage-tail-latency.md` has the changes that lowered the p99 sixfold, and what remains. A
  commit shared between processes was not tried, because it would not help a real cluster.
- **Session polls.** 4,000 clients with sessions on 32 shards send 51,000 polls a second without doing
  any work. A session per server host, or a longer poll, would lower that; the latter shortens the
  margin of the lease.
