# Clones

**Problem.** `copy_file_range` read and wrote every byte, 16 MiB a call, so a restore from a snapshot took as long as an import and
as much space. A segment belonged to one file, and its shard deleted it with that file's last extent.

## Who reads the source

The first design had the target's shard fetch the extents from the source's. That repeats the rules of a read on a second path: the
revocation of other writers, the barrier, poisoned files, unreadable ranges and snapshots. Instead the client maps the source with the read
path's code, and sends the extents. Committed bytes of a segment never change, so the mapping stays right for as long as the segment
exists, and the authority checks that. A client key can already read any file, so naming segments gives it nothing new.

## Tokens

| Option | Outcome |
| --- | --- |
| A two-phase commit with the source's shard | Rejected. Every later deletion of a clone would need one too |
| Reference counts at the authority | Rejected. A repeated request would count twice |
| A pending state in the holder's usage row | Rejected. Concurrent clones and deletions of one segment then need pins, and a failover needs a scan |
| No journal write before the request; only the audit removes leftovers | Rejected. It saves one of three commits, but an interrupted clone would keep its space until the audit reaches it |
| A token per clone, journaled as a pending release, which the commit cancels for the rows that adopt it | Chosen. Failure, cancellation and failover need no code: the release is already queued |

A clone of a segment that the holder already has takes a token and releases it again. That costs two small commits, and avoids a
check that a concurrent deletion could outdate.

## Rollbacks

Pausing the deletion queue after a rollback would not be enough: a released segment has already lost its row, and with it the
location of its stripe. So the ledger keeps the row under a token of its own shard, which the audit removes after the exchange.

A holder's rollback can bring back a clone whose token it had released, so the exchange goes both ways. Only a shard that may have lost rows
adds missing ones. Otherwise a late request could make a deleted segment look shareable.

A share that succeeded just before the authority's rollback is in neither journal when the authority asks. So that request makes the holder's
clones in progress ask again.

## Found on the way

`IsWrittenAfterLoss` compared segment ids to tell which extents are newer than a lost write. A clone's segment from a shard with a higher number
always looked newer, so a lost range would have read as the old data. It now also compares the shard, and no clone goes into such a file.

A retained row of a holder can be cloned again with a longer range. Ending its retention after that subtracted more bytes than it had added,
so `snapshot list` was wrong. The retention now ends first.

**A wrong guess.** The token's date was expected to keep a snapshot from losing a clone's data, but the test for that passed without it. The
authority retains a shared segment for its own cut anyway. The date instead keeps a snapshot from retaining a later clone, and the test now checks that.

## Results

docs/clones.md has the table. A copy of 100 GiB takes 0.08 to 0.24 s against a target of 1 s, so nothing was tuned. No machine had 300 GiB for
the replicas of a full file. One source therefore repeats 2 GiB, and another has 6,400 distinct segments of 4 KiB. The shards had all rows in their caches.

## Independent test

Clones were off until an independent test, by a model, had run on real processes. journal/snapshots.md has its method. About 15,000 `copy_file_range`
calls among random changes, a third of them from snapshots, and 2,500 into a file that was mapped with unflushed stores, lost and changed nothing. Some
of those calls took the fallback to a copy. Twelve concurrent copies stayed within a quota, and a restore succeeded on a full pool.

It found that space had no bound. The compactor skipped every segment that was ever shared, so one live block kept a whole segment, and no quota
counted that. The workload overwrites half of a 16 MiB file and one further block, and copies the file, 30 times. Then it removes the copy.

| Rule | Pool usage | Outcome |
| --- | --- | --- |
| No clones | 16 MiB | |
| Never compact a shared segment | 257 MiB | Too much for what plain `cp` reaches |
| Compact it once only one file uses it | Not run | Rejected. Nothing tells the last file, and a holder cannot know |
| Compact a file's part if it is below a quarter of the segment | 25 MiB | Chosen. The decision needs only that file, and costs at most the copy that the clone saved |

A holder knew only the end of the range that it had cloned, so the authority now reports the segment's length. Removing a reference to a shared segment
raises the file's estimate of garbage, and the compactor's survey corrects it. A full pool skips such copies, because they may free nothing.

The tester wrote that change, so it had no second independent test. With it, 144 clones of small parts of coded segments stayed right through
16 restarts. They kept 312 MiB for 140 MiB, because a failover forgets which files wait for compaction; with only storage nodes restarted, 141 for 141. Clones are now on by default.
