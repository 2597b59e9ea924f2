# `--expire-when-full` deleted every scheduled snapshot and freed nothing

**Found by** an independent test of snapshots, by a model.

**Symptom.** A manual snapshot had the same removed file, or that file had 10 bytes. All scheduled snapshots went, and the pool stayed full.

**Cause.** Any `retained_bytes` above 0, or a full flag of the `metadata` pool, started the deletions. So did a flag that a restarting node had set.

**Fix.** A deletion needs [evidence](../space-effects.md). The shards report what only scheduled snapshots keep, the authorities of
cloned segments confirm it, and the sum must be enough to clear the flag. The oldest snapshot with a relevant part of it goes first.
While a node is down but not yet out, only an exceeded quota counts.

**Test.** `ExpiryTest`. **Cost.** Reads of the retained rows while a pool is full. The amount that clears a node's flag is an estimate.
