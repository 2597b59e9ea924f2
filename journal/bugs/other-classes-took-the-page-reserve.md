# Compaction took the reserve for mapped pages, and stores were lost

**Found by** a review of [the rule for space](../space-effects.md), by a model.

**Cause.** A node's reserves were only thresholds of its total usage, and that of mapped pages is the lowest. So any copy, new metadata, feed archive or repair on a full node used it up, and
the next writeback failed although no page had taken any of it.

**Rule.** Only writebacks count against the reserve for writebacks.

**Fix.** A node counts the bytes that clients' writebacks have added above the limit for file data. While that is below the reserve, it admits them up to the limit of repair. The feed archive and
repair, with compaction, leave the unused part free, so checkpoints and journals keep their reserves. The count falls with the node's usage. After a start it is 0: counting it as used lost
stores in an independent test, by a model, and the limit of repair still bounds what several starts can add.

| Rejected option | Why |
| --- | --- |
| Let the writeback wait for the copy's end | A copy frees space on other nodes than those that it fills, and the page grant blocks other clients meanwhile |
| Keep compaction below the limit for file data | A full pool could then free no garbage |
| Take the reserve from the allowance for garbage | Journals already use half of it, and the rest drives the compaction of containers |

**Cost.** The feed archive and repair are refused half a reserve earlier while the pages' part is unused.

**Test.** `LocalStoreTest.OtherClassesLeaveTheReserveOfMappedPages`.
