# A nearly full pool kept the garbage of a clone on another shard

**Found by** an independent test of the [rule for space](../space-effects.md), by a model. The regression was never released.

**Symptom.** Files were cloned to another shard, their sources removed, and 85% of each clone punched out. The pool stayed at 360 of 400 MiB for 54 MiB of data, and then filled.

**Cause.** Only a segment's authority knows its other references, so the clone's shard assumed that a copy frees nothing. Such copies stop at 87.5%.

**Fix.** Before it admits a copy of another shard's segment, the compactor asks the authority whether any other file, token or snapshot keeps it (`LAST_REFERENCES`).
The answer also has the stripe, which the clone's shard does not know. Admitting all such copies within the former budget was rejected: those that free nothing would fill the pool again.

**Cost.** One request to each authority for each batch of sparse segments. One that does not answer within 2 s, or runs release 0.3.0, counts as keeping the segment, and a full pool asks again.

**Tests.** `RemoteCloneTest`.
