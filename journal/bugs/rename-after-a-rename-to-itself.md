# `ESTALE` after a directory's rename to itself

**Found by** an independent test of the rename fixes, by a model. 7726553 does not have it. After a remote rename of its parent, an open
directory is renamed to itself through both paths. Its next rename then gives `ESTALE` until a `stat`.

**Cause,** by reading. The first rename is restarted, and `ReplyWithDirectory` chooses a private node by the name alone, so the source
gets one too. `RunRemoval` then records the older node at the target, although the kernel has not moved it.

**Fix.** If the source of a restarted rename is private, no indexed node moves. This covers every restarted rename with equal names.
A rename to itself also keeps the target's node, which the next lookup attaches again.

**Test.** `test_directory_can_be_renamed_after_a_rename_to_itself`, which failed before. **Cost.** None.
