# How clients show snapshots

**Problem.** Users must reach `.snapshots/NAME` from every directory, through mounts and libraries. The live paths are
built on grants and on many workarounds for the kernel's caches, none of which immutable data needs, and the main job
must not pay for the feature.

## A separate layer

| Option | Outcome |
| --- | --- |
| Inode ids with the snapshot's slot in their top bits, through the live caches | Rejected. A slot is reused, so an old descriptor would read the next snapshot. Every grant check would need a branch |
| A table of virtual inode ids inside the client | Rejected. The library has no `forget`, so a walk of a large snapshot grows the table without bound |
| A value type `Node` (inode, snapshot id, owner of the list), and a table only in the mount | Chosen. A live request pays one comparison of its node id, and a failed lookup one of its name |

The kernel allows a directory one parent, and `a/.snapshots/S/b` is the same directory as `a/b/.snapshots/S`. With one node for
both, a lookup of one path would move the other's working directories. So the mount's key for a directory includes its parent node.

Files of snapshots use the kernel's page cache, unlike live ones. That gives `MAP_SHARED` on Linux 6.1 too. Attributes have a
timeout of 0, so each `read` asks the mount, which checks the snapshot's existence.

## ESTALE for cached data

Asking a shard at each read would cost a round trip, and revoking a grant would make a deletion wait for every dead client. The list
of snapshots instead has a lease of one second, and a deletion waits for it. A name that the cached list lacks is always fetched, so a creation needs no wait.

## A real `.snapshots`

The kernel refuses `mkdir` after a positive lookup, without asking the mount. So the lookup reads the caller's system call, and reports
`ENOENT` if that would create the name. That is not enough for `cp -a` and rsync, which call `stat` first and would then copy into
the read-only directory. Trees from hosts with snapper have such directories. The list therefore exists only in a directory that is in
some snapshot, which a new copy is not. The root always has it, so that it can be found.

Creating the real directory at the first change inside the virtual one was rejected: CephFS users type `mkdir .snap/NAME`, and that would hide their snapshots.

## Locks

A lock on a snapshot's file could have gone to the shard, but only as a new kind of row. Shared locks succeed locally, which SQLite
and HDF5 need to read. An exclusive `flock` fails, because granting it to everybody would be a wrong answer.
