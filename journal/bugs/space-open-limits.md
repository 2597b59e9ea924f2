# Open limits of full pools

`test_known_issues_space.py` shows each. The first was found by a model's audit of the documents, and the others by
that audit or by an independent test of storage, by a model.

## A large write on a mount applies in part

See [split-writes.md](../split-writes.md).

## Recovery of a dead writer needs space

If a replica of the last write is down, recovery cannot know that it has three copies, so it copies it. On full nodes
that uses the repair reserve. One library write of any size could exceed it, and the file's readers then waited until the node
returned or space was freed.

Fix: a write above 2 MiB is committed at its shard before it returns, so no recovery copies it. That costs one journal commit for
each such write, which also waits for a failover of the shard. Test: `test_recovery_on_full_nodes.py`.

Appends [stay in place](appends-kept-in-place.md) if there is no space. Still open for overwrites: the last writes of many files can exceed the reserve together, and so can a large write whose writer dies between its
last record and its commit. Committing such a write in place is unsafe. The absent member may lack it, and the loss of the two others
would then destroy the acknowledged bytes that it replaced. Dropping it is unsafe too, since it may have been acknowledged. A higher
space class would take the reserve of checkpoints.

## Garbage takes space until it is compacted

Segments are immutable, so overwritten, hedged and resent bytes count until their file is compacted ([open files](garbage-of-open-files.md)). See
[compaction-and-full-pools.md](../compaction-and-full-pools.md).

## A long map outage stops changes

See [journal-reserve-in-map-outage.md](journal-reserve-in-map-outage.md).
