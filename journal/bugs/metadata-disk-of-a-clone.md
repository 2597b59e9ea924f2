# A metadata server serves the names of a clone's disk

**Found by** an independent test of the detection of clones, by a model.

**Symptom.** Two copies of a stopped cluster each created 300 directories. With the other copy's disk, a metadata server listed
that copy's directories and none of its own. `status` and `fsck` reported nothing.

**Cause.** `LocalReplica::ApplyImage` compares only the journal's id and offsets, which can be equal in both copies.

**Fix.** Each takeover has a random id. The manifest lists the offset at which each began, back to the journal's start, and a replica
stores the id of the one that wrote its last batch. A replica whose id is not the journal's at its offset is moved aside and rebuilt.
The salvage after a forced restore also accepts a replica with a later takeover, because an old backup lacks it.

Rejected: comparing the last batch's bytes fails once that batch is trimmed or compacted.

**Limits.** A clone of running machines, with their memory, continues the same takeover. A clone's replica beyond the journal's end
still makes its server exit at a takeover, because it cannot be told from the only copy of lost batches.

**Tests.** `ClonedDiskTest.MetadataServerServesNoNamesOfAClone` and `JournalRollbackTest.OnlyAReplicaWithDivergentBatchesIsReplaced`.

**Cost.** About 20 bytes in the manifest for each takeover since the last checkpoint.
