# A killed caller's listing delayed the close of an unrelated file

**Found by** a model's reading of the code.

**How it showed.** A process was killed while its listing waited for a paused shard. The `closed` record of its file on another
shard then took 2.2 s, until the failover.

**Cause.** A release waits for the abandoned requests of its handle, and directories and files both numbered their handles from 1.

**Fix.** Directory handles have the highest bit set. The record then took 0.08 s. This costs nothing.

**Test.** None: the failover ends the wait, so only a limit on the time would tell the two apart.
