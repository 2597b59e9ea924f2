# Descriptors and mappings of an evicted instance

**Found by** a model's audit (the first row), and an independent test of histories under faults, by a model (the others).

| Symptom after an eviction | Cause |
| --- | --- |
| An old mapping overwrote the data of the client that had taken its lock | Once a new process mapped the file, both shared the kernel's pages, which were written back through the new handle |
| A new process got `SIGBUS` and lost its stores after an old descriptor was mapped | The kernel writes back through the descriptor that was mapped last |
| An unlinked file appeared empty | The eviction deleted it, and `getattr` answered with attributes from before its writes |
| Calls gave `ESTALE` instead of `EIO` | They read that deleted inode before they used their handle |
| `fchmod`, `futimens` and `fsetxattr` changed the file, and `fsync` succeeded | These requests carry no handle, or ignored it |

The common cause is that old and new descriptors shared one kernel inode.

## Fix

A node that is open at an eviction stays with its descriptors, and lookups return another node id for the file
(`fuse/file_nodes.h`). The mount drops the old node's pages at once, and refuses its page reads, writebacks and changes.

## Rejected

- Writing back through the newest handle fixes the second row, but makes the first one worse.
- Killing the processes that map the file: an old descriptor can be mapped later, without any request.
- A new FUSE `generation` for the same node id. The kernel then marks the old inode bad, so a bind mount of the file would fail
  forever, and no notification could reach its pages.

## Test and cost

`test_mount_eviction.py`; four of its five cases fail at 7726553. A program that runs from the mount now gets `SIGBUS` at the eviction,
not at its next page read. A bind mount of a single file keeps the old node, so it cannot be opened while that would share pages with an
old writable mapping, or while the new node is open. Each open costs two hash table entries.
