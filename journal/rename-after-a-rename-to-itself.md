# `ESTALE` after a directory's rename to itself

**Found by** an independent test of the rename fixes, by a model. 7726553 does not have it. After a remote rename of its parent, an open
directory is renamed to itself through both paths. Its next rename then gives `ESTALE` until a `stat`.

**Cause,** by reading. The first rename is restarted, and `ReplyWithDirectory` chooses a private node by the name alone, so the source
gets one too. `RunRemoval` then records the older node at the target, although the kernel has not moved it.

**Open.** No fix was tried. The restart stays, because without it the directory listed as empty.
`test_directory_can_be_renamed_after_a_rename_to_itself` is the expected failure.
