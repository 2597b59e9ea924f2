# A split directory's times stayed unchanged after a failover

**Found by** an independent test of the core, by a model. A shard failed over to a server whose clock was 5 or 60 s behind, and a new client created a file in its partition.

**Cause.** A `stat` makes sure that each partition's shard has a clock beyond the times that it returns. The journal has that clock only as of the last batch,
so the successor stamped the create below another partition's time, and the maximum hid it.

**Rule.** A successor's clock is beyond every time that a client has seen on its directories.

**Fix.** A takeover collects the other shards' clocks, which cover the times of their partitions. It waits 100 ms for them, and takes later answers in the background.

**Rejected.** Journaling each advance would add a commit to the `stat` of a changing directory. Waiting without a limit would make one shard's takeover depend on all others.

**Cost.** One call to each shard. A takeover takes 100 ms longer while another shard is unavailable.

**What remains.** A successor with a slow clock can still hide a change until the other partition's shard has answered. The feed's rows of
a split directory have no such guarantee at all, because only a `stat` advances the other shards' clocks; doing that for each change would add a call between shards to each create.

**Test.** `test_create_on_the_successor_advances_the_times`, on real processes. Five variants in the simulator passed without the fix too; the path by which
their successor learned the time was not found.
