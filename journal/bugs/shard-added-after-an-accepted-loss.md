# A shard added after an accepted loss waited for a down server

**Found by** an independent test of the `accept-loss` fixes, by a model.

**Symptom.** Long after an `accept-loss`, `shard add` with one metadata server down left the new shard `shard_recovering`, and `mkdir` hung.

**Cause.** A new shard's image has no rollback offsets, so `HasNewAcceptedLoss` counted every earlier loss as new.

**Fix.** It ignores the losses up to the image's `initial_rollback_count`.

**Test.** `test_shard_added_after_a_loss_does_not_wait_for_a_server`. **Cost.** None.
