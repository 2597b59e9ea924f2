# Names and inodes disagreed for ever after a rollback of some shards

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** After `node accept-loss` or a forced restore with fewer shards, a name without an inode gave `EIO`, and neither it nor its
directory could be removed. An inode without a name kept its data unreachable. `fsck` only listed both.

**Cause.** A rollback keeps some shards' parts of an operation and loses the others. Every removal required the inode.

**Fix.** `unlink`, `rmdir` and a replacing `rename` accept a missing inode, whose absence becomes a requirement of the transaction.
`fsck --repair` collects the names of each inode that the check lists. The inode's shard then reads those and the inode's recorded names in
one cross-shard transaction, and sets the link count, parent and recorded names from the entries, or links the inode into `/lost+found`.
The scan only supplies candidates: a name that appears later is recorded in the inode, and a running operation holds locks.

A lost split is repaired in the same way. A missing partition made its directory unlistable; it is created again, empty and with the
same id. A partition that no split refers to is deleted. Still not repaired, by reading: a partition that has lost some batches of a
finished split. Requests for its names wait for those batches.

An independent test of the first repair, by a model, found that a mount listed a directory with a missing partition as empty, like a removed one.
The listing now reads the first partition again, and gives `EIO` if that exists.

Rejected by reasoning:

- Repair by the shards after each rollback. It would remove the lost names before the operator has seen them.
- A placeholder inode, which would let `rm` on a mount pass the kernel's lookup. A lost file would read as an empty one.

**Tests.** `test_fsck_repair.py`, and `LinkRepairTest`, which commits single shards' parts of operations.
`RunningOperationsCauseNoRepair` repairs intact inodes 60 times beside renames, links and a server fault, and expects no change.

**Cost.** None for other calls. A repair scans the inodes three times.
