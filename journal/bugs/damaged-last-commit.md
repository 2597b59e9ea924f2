# Damage to the last commit of a log

Found by a model's review of the recovery design ([storage-recovery.md](../storage-recovery.md)).

## How it showed

Damage to the last commit before a crash looks like a torn write. The replay cut the log at the first
damaged entry, and so also dropped the intact records after it, which belong to other segments and may
have been acknowledged. If both other members had lost their disks, their last intact copy was gone.

## Fix

The replay drops only the damaged entries. Keeping a record that was never acknowledged is harmless:
replicas differ only in length, and the index ignores a record that follows a gap in its segment.
Deletions and releases after the damage are still dropped. There is no cost and no format change.

Test: `LogReplayTest.DamageInTheLastCommitKeepsItsIntactRecords`.

## The loss of the damaged record was silent

The damaged record itself was dropped, and the node passed its disk check. With both other disks lost, `status` was `ok`
without an acknowledged write. An independent test by a model gave a second lead, which a test confirmed: zeroed sectors
at the end of a log erased any number of commits together with their marker, and so did the loss of the newest container.

Cause: the only evidence that a commit was synced lay directly behind it, and was written up to a second after the
acknowledgement.

| Option | Result |
| --- | --- |
| Sync the marker before the acknowledgement | Not built: one fault at the end of the file erases both, and each commit takes 4 KiB more |
| Distrust a node with a torn commit | Not built: a plain power loss after two lost disks would need `node accept-loss`, and zeros leave no torn commit |
| Sync a mark in another file before the acknowledgement | Built |

`commit-marks` has six blocks for each log, which are overwritten in turn with a container id and its synced entry count.
The replay requires these entries. A directory of an earlier release has no marks and is replayed as before, and an earlier
release ignores the file, so the format version stays.

Two mistakes of the first version, which existing tests found:

- It no longer read the payloads of a marked last commit, so their damage waited for the scrub. They are now verified, and repaired at once.
- A log started no write while a mark was in flight. The next write now overlaps the mark.

Limit: the loss is still silent if the disk loses both the commit and its mark, which equals a disk that ignores syncs.

Tests: `test_lost_records.py`, `AcknowledgedLastCommitTest`, `ReportsZeroedBlocksAtTheEndOfALog` and `ReportsTheLossOfTheNewestContainer`.
`AdmittedAppendsDrainBeforeTheEpochIsAdopted` gives each disk operation 1 s within a timeout of 4 s, so it now creates the container first.

Small commits later got a parallel copy instead ([commit-copies.md](../commit-copies.md)).

Cost: a second synced write, of 4 KiB, in the latency of each commit. Median latency of a library append on three nodes, in three
alternating runs on an overloaded machine:

| Size | Before | After |
| --- | --- | --- |
| 4 KiB | 1.8, 1.8, 1.9 ms | 3.8, 4.6, 2.4 ms |
| 1 MiB | 8.2, 7.8, 9.4 ms | 9.8, 11.7, 12.5 ms |

## A refused write hid damage

An independent test by a model found this. After `ENOSPC`, a log abandons its container without a seal. Later commits overwrote that container's mark or copy,
so damage to its last commit looked like a torn write again. With one zeroed block there and two erased disks, `status` was `ok` and the file gave `EIO`, in two runs of two.
Without the refusal, the node failed the disk check. The replay also required no seal of any earlier container of that log.

- Before it starts the next container, the log now writes its last mark to one of the deletion log's six slots, which were unused. The format is unchanged.
- A container now needs a seal if the header of its successor proves one. Before, only the log's newest header counted.

A marker in the next container was not built, because that container can be released first. One in the deletion log needs space, on a disk that is full.

Limits: a seventh abandoned container before the checkpoint overwrites the first mark, and a released successor no longer proves a seal. Test: `RefusedWriteTest`.
