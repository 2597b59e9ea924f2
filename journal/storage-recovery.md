# Storage: telling crashes from data loss

## Problem

After a power loss on all three members, one of them must count as complete, or the group is never
trusted again. A node that lost acknowledged records must not count as complete. Both leave invalid
bytes in a log.

## Torn write or corruption

Each entry has a consecutive index, and the number of entries that were synced before it was
written. Containers end with a seal and name their predecessor. So damage is a torn write only in
the last commit of a log. After one idle second a marker entry closes that window too. A second
sync per commit would close it entirely and halve the append rate; it came later
([damaged-last-commit.md](bugs/damaged-last-commit.md)).

Two cases needed more:

- The first write to a recycled file can be torn so that the old header survives with a damaged
  body, which looks like corruption of the old container. So the deletion log also records each
  release, and the replay skips released containers.
- One damaged byte in a container header would lose the whole container, so it is stored twice.

A wrong guess: an index rebuild was first detected by a checkpoint LSN of 0. A new store has that
LSN too, so damage at the end of its first container passed as a torn write. The corruption tests
found it, and the test is now the absence of a disk id.

Another: on a full disk, containers were first released although the deletion log could not record it,
to make room for that log. A crash soon afterwards looked like lost records, and in 2 of about 5,000
simulator seeds the last intact replica stayed untrusted. A release now always waits for its entry, and
the deletion log alone may use the whole reserve of the disk (`node-memory.md`).

## The disk check

If the node increments its boot count and the map service compares it, an old disk passes after
enough crashes between the two steps. If the map service increments it first, a crash fails a good
disk. So the node reads the map, compares, and persists the verdict with the new count before it
registers. A loss that the replay finds replaces the disk id in the same index checkpoint that
discards the evidence.

## Catch-up

Index keys are ordered by group, hash bucket and segment, with one XOR digest per bucket. A
restarted node lists only the buckets that differ: 1/61 of a group for each differing segment.

The copy of a whole data group uses the space class of namespace growth, not that of repair. With
the repair class, losing a node of a full pool would fill the other nodes beyond the reserve for
unlink, and nothing could free space any more.

A node deletes a segment that the other members lack only after its authority confirms it. Trusting
the other member would save a request, but would spread an undetected loss to the last copy.
