# One large journal batch made a shard's feed unreadable

**Found by** an independent test of the feed, by a model: 1,600 threads set attributes of 64 KiB while each sync took 1 s.

**Cause.** The open batch grows while the journal waits, and its records formed one chunk. A reply holds at most 32 MiB, and an archive
block 64 MiB.

**Fix.** A chunk is split after each 4 MiB when it enters the feed's buffer, also at a restart. The stored format is unchanged.
A reader accepts the larger blocks of earlier versions up to Protobuf's limit of 2 GiB.

**Test.** `FeedJournalTest.LargeBatchIsReadInBoundedChunks` and `FeedBlockTest.LargeBlockOfAnEarlierReleaseIsReadable`. **Cost.** None.
