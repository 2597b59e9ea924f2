# Damage to the last commit of a log

Found by a model's review of the recovery design ([storage-recovery.md](storage-recovery.md)).

## How it showed

Damage to the last commit before a crash looks like a torn write. The replay cut the log at the first
damaged entry, and so also dropped the intact records after it, which belong to other segments and may
have been acknowledged. If both other members had lost their disks, their last intact copy was gone.

## Fix

The replay drops only the damaged entries. Keeping a record that was never acknowledged is harmless:
replicas differ only in length, and the index ignores a record that follows a gap in its segment.
Deletions and releases after the damage are still dropped. There is no cost and no format change.

Test: `LogReplayTest.DamageInTheLastCommitKeepsItsIntactRecords`.

## What no fix can change

The damaged record itself is dropped, and is copied from another member. If both other copies are
gone too, no intact copy exists, and the only question is whether the node reports the loss. It cannot
know. Take two histories: in one, a sector of the commit never reached the disk before the crash; in the
other, the commit was acknowledged, and the disk then lost that sector's write. Every byte is equal.

A second sync before the acknowledgement separates the two only for damage to one of the two writes, and
halves the append rate. Distrusting every node that stopped within a second of a write would make each
crash after two lost disks wait for `node accept-loss`. Neither was built.

## Test of the open part

`test_known_issues_storage.py`.
