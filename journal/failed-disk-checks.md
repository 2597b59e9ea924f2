# When every member of a group fails the disk check

## Problem

Catch-up needed one member that had passed the disk check. A rebuilt index fails it, because only the
index tells which containers should exist. So three bad sectors, one in each member's index, left a
group without a trusted member forever, with all its data intact. Reads went on, but no stream or
journal in the group could be recovered, and no command helped.

## Options

| Option | Objection |
| --- | --- |
| Always trust the union of the three members | After a restore of three old snapshots, recovery would drop acknowledged writes silently |
| Trust the union if all three identity files are current | Deleting `containers/` on each host leaves them current |
| Let a clean rebuild pass the check | The fault that damaged the index may have removed a container. The member would also count as proof that a record was never acknowledged |
| A member state for a clean rebuild, two of which suffice; otherwise a command | One more state in the map |

The last was built, and the others only considered. A member is `kReindexed` if it was intact before,
its identity file is current, the node itself found the index corrupt, and the replay found no damage.
A merely missing index does not qualify. A loss then stays unnoticed only if two nodes lose the same
record without a trace and the third loses it too.

`node accept-loss` marks all members of the node's unrecoverable groups as restarted. That reuses the
catch-up after a power failure, in which each copies from both others, so the operator need not choose
the best replica. It is refused if no group of the node needs it.
