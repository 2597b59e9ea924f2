# What an action frees and takes

## Problem

Admission, compaction and the expiry of snapshots each had their own idea of "frees space", from before stripes, clones and
snapshots. Independent tests by models broke all three: [holes in clones](bugs/holes-in-clones-stopped-the-journal.md),
[compaction of stripes](bugs/compaction-filled-the-reserves.md), [compaction beside a snapshot](bugs/compaction-beside-a-snapshot-took-the-free-space.md),
and expiry [without a gain](bugs/expiry-deleted-snapshots-for-nothing.md) or [not at all](bugs/snapshots-kept-a-pool-full-of-garbage.md).

## Rule

A segment's bytes are free only once no live file on any shard and no snapshot has it. A stripe frees its fragments, and a copy
takes three replicas. `src/metadata/files/space_effects.h` states that, and the three users ask it.

| Action | Frees space | Does not |
| --- | --- | --- |
| Hole or truncation | May use the reserves | Counts against the budget for small removals. If it adds an extent, a full `metadata` pool refuses it |
| Deletion of many extent rows | Runs without a checkpoint | Waits until a part of a checkpoint fits |
| Copy by compaction | Runs on a full pool | Stops at 75% of the pool, or at 87.5% if it is under a quarter of its segment |
| Expiry of a snapshot | Runs if the shards show enough to clear the flag | Never runs |

## Options

| Option | Assessment |
| --- | --- |
| Never copy a segment that a snapshot has | With any schedule, nearly every segment is in the newest snapshot, so no garbage would ever be freed |
| Limit each copy to half of the free space, as before | The sum of the copies converges on all of it: 30 MiB free fell to under 12 |
| Refuse every hole that splits an extent on a full `metadata` pool | Simple, but `fstrim` of an image is a way to empty a pool. Each stored byte can pay only once, so those holes are bounded |
| Expire if the snapshot's `retained_bytes` exceed a threshold | That figure also counts what an earlier manual snapshot or another shard's clone keeps |
| Keep exact freeable bytes per pair of snapshots in each transaction | A new format and a cost on each unlink, for a question that only a full pool asks |
| Code a compacted stripe directly | It would free stripes with little garbage on full nodes, but needs a new encoder path. Not built |

## What failed

The first fix revived a cluster that holes had stopped, by giving journals half of a node's allowance for garbage. Removing
ordinary files then recovered it. Removing the clones stopped it again within 15 s: the background deletion of 100,000 extents
journaled more than the new 0.7 MiB, and freed nothing. Treating each such deletion as freeing nothing would deadlock a source and
its clone, of which neither has the last reference. So each extent counts its share of its segment.

## Costs

- Full nodes keep a 4+2 stripe until over half of it is garbage, and a 12+3 stripe until 60%. It is still smaller than its copy.
- Above 75%, a fragmented file in a snapshot or in stripes is not merged.
- A truncation or hole reads up to 32 extents and their usage rows first. Creation, writes, unlink and truncation to 0 read nothing more.
- While a pool is full and `--expire-when-full` is set, the shards read their retained rows every 15 s, for at most half of the time.
  A shard of release 0.3.0 cannot answer, and counts as freeing nothing.
