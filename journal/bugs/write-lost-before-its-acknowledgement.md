# A write that was lost before its acknowledgement

**Found by** a model's reading of the fixes for `node accept-loss`, and then reproduced in the simulator.

**Symptom.** Of two concurrent writes, the second was synced in one group while the first stalled in another. The second's group was lost.
After `node accept-loss`, the first was resent, both returned success, and the writer died. The second read as older bytes, without `EIO`.

**Cause.** Recovery takes a record that was sent after the loss as proof that no later write is lost. But writes become durable in any order.

**Fix.** A writer acknowledges no write with a part in a group version that its map lists as lost. The write fails with `EIO`, and its stream
is closed, so it has no effect. A record or commit that follows the loss implies such a map at every later acknowledgement.

Rejected: resending the part. The buffers of a large write have been reused by then.

**Test.** `AcceptedLossTest.WriteThatIsLostBeforeItsAcknowledgementFails`.

**Cost.** That write, and later ones in progress on its file, fail even if a copy has survived.
