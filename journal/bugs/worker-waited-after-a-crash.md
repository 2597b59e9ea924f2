# One feed worker's crash stopped another worker

**Found by** an independent test of the feed, by a model.

**Symptom and cause.** A worker crashed between storing its cursor and acknowledging it. Its shard was idle, so after the restart it had no
batch to acknowledge. Another worker waited indefinitely for that acknowledgement, to deliver a dependent record.

**Fix.** A worker that resumes after an unacknowledged cursor first gets an empty batch with that cursor.

**Test.** `FeedReaderTest.WorkerThatResumesAfterUnacknowledgedRecordsGetsABatchToAcknowledge`. **Cost.** One request per shard at a worker's start.
