# Shard standbys, checkpoints and failover

## How the standby follows the journal

The first plan was to tail the journal's segments on the storage nodes. That needs the current
segment list from the map service, polls every spare on an idle shard, is always one write behind, and
leaves the writer ignorant of what it may trim. Instead the standby long-polls the active server for
the extents of the acknowledged journal and reads them from storage. That is the same description
that the manifest holds, so following, restoring and taking over are one function, `CatchUp`.

## One space class for the journal

Giving each batch the space class of its mutations would let a full node refuse a batch, but a refusal
ends a stream, and later batches depend on the refused one. The journal therefore always uses the
highest class, and growth is refused at admission from a flag in the map. On six simulated 64 MiB nodes
that were already full of file data, 3,732 to 7,346 symbolic links of 1,000 random bytes were admitted
(six seeds); all could then be removed, and the flag cleared.

## A checkpoint is verified before it replaces the journal

The first version uploaded local table files unchecked. A byte damaged on the metadata server's disk
would have become the only copy once the journal was trimmed. This was found by reading the code; the
random fault test had not hit it. The checkpoint is now opened read-only and its new tables are
checked. A wrong guess on the way: a test expected any truncation of RocksDB's manifest to fail
verification, but with one byte removed it opened and still listed every table. The check compares the
listed tables with the files, and the test requires either a failure or the right content.

## The lease

A shorter lease means a faster failover and more empty batches on a read-only shard. 750 ms was chosen
without a comparison. A refused connection does not prove that the old process is dead, so only its own
confirmation shortens the wait.

One run with real processes (4 shards, main job at 2,000 arrivals/s, load average 100): 1.51 s from
SIGKILL until the standby served, of which detection took 0.47 s and the takeover 1.03 s. Handing a
shard back to the restarted server took 0.34 s. No call failed, and the three consumers matched.

In another run (2 shards, 107,640 files in one directory) both servers were killed and their disks
erased under load. They restored the checkpoint, and the slowest create took 1.35 s.

## Does the model test find defects?

300 seeds of `MatchesTheModelUnderRandomFaults` passed. Deliberate defects:

| Defect | Result |
| --- | --- |
| A read ignores the unacknowledged write that it saw | Found |
| Reads ignore the lease | Found |
| Eviction forgets a merged deletion | Found |
| The successor does not sleep after a failed confirmation | Not found: across a partition, the call's timeout is the same wait |
| The successor does not wait at all | Found by `PredecessorAnswersNoReadOnceItsSuccessorServes`, which was added for it |

The random test first also required that its eight seeds reach a tail rewrite, a lease release and a
damaged database. An unrelated change moved the schedule, and no seed rewrote a tail. Each of the three
now has a test that forces it.
