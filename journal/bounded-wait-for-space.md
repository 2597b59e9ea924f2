# Writes waited for the repair delay before `ENOSPC`

**Problem.** With one node down and too few others with space, a write waited for the node until the repair delay, 60 s by default. So did other
clients' reads of its file. [Failing at once](bugs/enospc-during-a-rolling-restart.md) is wrong too, because a restart then fails writes. The limit for a stall is 15 s.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| [Cancel the write for a reader](bugs/read-behind-a-waiting-write.md) | Tried earlier and reverted; the write itself would still wait |
| A timeout in each writer | Every new write waits again, and `status` and `df` disagree with the writers |
| Mark the node out early | Starts repairs that fill the remaining nodes |
| **Set the node's full flag** | Writers, shards, `df` and the pool's flag already follow it, in earlier releases too, and it survives a change of the leader |

The leader sets the flag 8 s after writes became blocked, which with the heartbeat timeout makes 14 s. A node with a hung disk takes 10 s to
detect, but it still sends heartbeats, so it is not restarting and gets only 2 s. Its reports do not clear the flag until it is up.

A writer that was stalled on that node asked for another segment with a backoff of up to 10 s. It now [abandons the segment](bugs/archiver-beside-a-dead-node.md) when its map shows the full pool.

**Tests.** `UsageAfterOutageTest` checks the limit in virtual time, and `test_write_and_read_end_during_the_outage` with processes.
In one run of that test, the write and the read ended after 8.4 s for a killed node, and after 13.7 s for a paused one.

**Cost.** Beside full nodes, a restart that takes over 8 s now fails writes with `ENOSPC`, where they waited before.
