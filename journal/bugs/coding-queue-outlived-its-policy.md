# `set-coding --off` left the coding queue for good

**Found by** an independent review of coding, by a model.

**Symptom.** The shard kept a row for each queued segment, also after its file was deleted.

**Cause.** Only an active policy processed the queue.

**Fix.** An inactive policy drops the waiting tasks. Its next activation scans all segments anyway.

**Test.** `DisabledPolicyDropsTheQueueAndTheNextOneScansAgain`. **Cost.** None.
