# Garbage kept a pool full

**Found by** two independent tests by models, one of the core and one of storage.

## Symptoms and causes

| Symptom | Cause |
| --- | --- |
| Four files of 80 MiB, written in shuffled blocks, took an idle 500 MiB pool to 504 MiB for good | Each shard's compaction could use half of the free space. The full flag then stopped all of them halfway, with old and new segments referenced |
| Truncating every file to one byte left a pool full | A truncation scheduled no compaction, and none ran on a full pool |
| 100 overwrites of one block kept 100 blocks | The client merges writes before its commit, and only committed bytes counted as overwritten |
| A refused write kept up to a segment, as did hedged and resent copies | The shard did not know how much a segment stored |

## Fix

- Garbage is what a segment stores beyond its references. Commits report the bytes sent to each segment, and the
  segment ledger maintains the file's total.
- Merging small extents can need a second copy of the file. All shards together may use half of the free space for that.
- Sparse segments are emptied one at a time, and nothing is committed until the whole segment is copied. So each step
  needs at most a segment of space, and frees more than it takes. It runs on a full pool, from 3% of garbage on,
  which is below the flag's hysteresis.
- A shard scans its inodes each time the pool becomes full. That finds files whose schedule a failover has lost, and
  repairs a pool that an earlier release left full. Garbage that those releases did not count is not found.

## Rejected

- Reservations at the map service would let one shard use all the spare space, but need leases and recovery.
- Finishing a merge on a full pool exceeds the quota by up to the file, and can use up the repair reserve of the nodes.

## Tests and costs

`test_space_reclamation.py` and `CompactionTest.FreesGarbageOfAFullPoolAfterATakeover`.

A file above half of the free space divided by the shard count is no longer merged. A full pool copies up to 32 bytes
to free one, and each shard reads all its inodes once, at a duty cycle of 50%. A commit has about 15 more bytes per segment.

## What remains

A copy takes space until its file is closed and compacted, and a file with an open stream is not compacted. So a pool
can still refuse a write while its files are smaller than its quota. The unfinished last write of an evicted client
is not reported, and can keep up to 16 MiB in each segment that the file still uses.
