# Coding beside writers

**Problem.** With a backlog of about 30 MiB/s on 18 nodes, the main job's p99 was 1.6 to 2.6 times that without coding. The target is 1.1.
That p99 is about the median of the 64 KiB files, which are nine commits in sequence. So it follows the disk's mean latency, not only its stalls.

**Cause.** The nodes' counters showed that coding moved about eight times its source bytes, in bursts:

| Work per source byte | Before | After | Change |
| --- | --- | --- | --- |
| Reads to confirm and encode | 4.0, in requests of 2 MiB | 1.05, in requests of 256 KiB | The three replicas compare the checksums in their record headers, and only the encoder reads the payload |
| Fragment writes | 1.25, back to back | 1.25, spread over the segment's time | Each read and each fragment waits for its own share, instead of one pause per segment |
| Compaction after the release | 1.1 read and 1.1 written, at full speed | 0.1 to 0.2 each | A container that has reached 50% garbage waits while its segments are being coded |

Comparing headers is as strict as before. A payload that differs from its header's checksums is detected damage, and the encoder verifies
every block that it reads. A damaged payload on another holder no longer delays the coding that replaces it. The encoder's reads also bypass the
read cache, where cold data had replaced hot files.

**Keeping up.** 556 files/s of 1 MB are 0.9 MiB/s for each of 600 nodes. A busy node encodes up to 2 MiB/s. Each shard had eight attempts
in flight, so 32 shards could have occupied only 256 of those nodes. The shards together now keep two attempts per node in flight.
