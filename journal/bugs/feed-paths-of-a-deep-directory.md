# One deep directory exhausted the memory of feed consumers

**Found by** an independent test of the limits, by a model.

**Symptom.** After 4,000 creates below 1,000 directories with long names, each consumer with paths used gigabytes, also with `--under` for another subtree, and again after each restart.

**Cause.** A batch is limited by the size of its records. The reader added the paths of all of them, 256 KB each, before it selected or delivered any.

**Rule.** A batch is limited by what it takes in memory.

**Fix.** `PathResolver` stops at 4 MiB of paths. The reader delivers those records in an arena of their own, and resolves the rest afterwards. The same consumer uses 54 MiB.

**Rejected.** Omitting long paths would let a user hide files from an indexer.

**Cost.** Records are copied only in a batch with that many bytes of paths. A single record still has its whole paths.

**Test.** `RecordContentTest.BatchOfRecordsInADeepDirectoryHasBoundedPaths`.
