# Ids were reused after an accepted loss

Found by a model that read the storage layer, and then reproduced on real processes.

After `node accept-loss` or `map restore --force`, a shard's journal can end earlier than it did. Its id counter went
back with it, so new files got the inode and segment ids of lost ones. A storage node that still had such a segment took
an append of the same offset and length for a duplicate: it acknowledged the record, and kept the old bytes.

| Cause | Fix |
| --- | --- |
| The counter is in the journal | The map counts these commands. A shard skips 2^32 ids for each one that its counters do not allow for yet |
| A local replica could have batches that the journal lost, and continue once the journal had grown past it | The manifest records the journal's end at each rollback. A replica beyond it is moved aside |
| A duplicate was recognized by offset and length | The node reads the stored record and compares its checksum |
| `fsck` compared only lengths | Each node returns a checksum of the committed records, and `fsck` compares them |

A new journal id would have been simpler, but it discards every replica, also one that is the last copy of a lost
checkpoint. The periodic comparison of replicas still uses only ids and lengths: the index has no checksums, so it would
have to read all data. Feed record numbers were [skipped later](feed-after-a-rollback.md).

Tests: `test_no_id_is_reused_after_an_accepted_loss`, `test_fsck_finds_replicas_with_different_content`,
`StorageServiceTest.RecordWithOtherContentIsNoDuplicate` and `JournalRollbackTest`. A duplicate append costs one read.
Each command uses 1/2048 of a shard's ids.
