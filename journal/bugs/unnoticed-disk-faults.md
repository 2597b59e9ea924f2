# Disk faults that a storage node did not notice

The first two were limits that earlier entries recorded. A model's independent test of the operator's
procedures found the other two, by copying old files over a data directory.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `status` was ok with a hung disk on an idle node | Only pending operations were timed | `ContainerChecker` reads one container's first block every 2 s | `test_hung_disk_of_an_idle_node_is_reported` |
| A damaged header of an old container surfaced only at an index rebuild, as a lost container | Neither a start nor a scrub read it | The checker rewrites it from the catalog, and requests a scrub | `ContainerCatalogTest.RestoresADamagedHeaderBeforeARebuildNeedsIt` |
| `status --wait` succeeded with truncated containers | A start checked only that each file exists | A file shorter than its live records fails the disk check. The checker compares the sizes of cataloged files | `LogReplayTest.ReportsATruncatedContainerOfTheIndex` |
| A node whose index lacked its `MANIFEST` never started | RocksDB's "path not found" counted as an I/O error | It counts as corruption, so the index is rebuilt | `test_node_rebuilds_an_index_that_lacks_its_manifest` |

The checker's reads do not count toward the disk's mean latency. Otherwise idle nodes would lower the
median, and `status` would call a busy node's synced writes slow.

An uncataloged file that has lost only a part of its end can pass the start's check. A read, `fsck` or the
next scrub finds those records, as with any other damage.

Cost: one direct read of 4 KiB every 2 s on each node, so an idle disk no longer spins down.
