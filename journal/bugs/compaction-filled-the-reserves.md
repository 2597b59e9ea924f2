# Compaction of stripes filled the reserves, and mapped stores were lost

**Found by** an independent test of clones and coding, by a model.

**Symptom.** After a tenth of each coded file was truncated, full nodes kept filling without any call. `mkdir` failed, and the
`msync` of an earlier store ended in `SIGBUS`, because the reserve for mapped pages was gone.

**Cause.** Compaction compared logical bytes. It replaced a stripe of 1.5 times its length with three replicas of 90% of it.

**Fix.** It compares the nodes' bytes too, by the [one rule](../space-effects.md). A copy that frees only quota runs on a full pool
only if no node is over 75% full, and otherwise leaves a quarter of the pool free.

**Tests.** `CodedCompactionTest` and `SpacePropertyTest`. **Cost.** Full nodes keep a stripe with less than about half garbage.
