# Holes in clones stopped the journal of a full cluster

**Found by** an independent test of clones and coding, by a model.

**Symptom.** On three full nodes of 16 MiB, 99,000 holes in clones used up every reserve. Reads and `unlink` then hung, also after
a restart. Holes in a file of a snapshot, and holes of a few bytes in any file, did the same.

**Cause.** Each hole counted as a removal of data, which no full flag or failed checkpoint refuses. These free nothing, and add an extent.

**Fix.** A hole that splits an extent and frees less than 4 KiB needs space in the `metadata` pool, by the [one rule](../space-effects.md).
While no checkpoint fits, extents that have almost no data of their own are not deleted. Journals may use half of a node's allowance for
garbage, so a cluster that 0.3.0 has stopped serves again after the upgrade, and deletions then free it.

**Tests.** `HolesInClonesStopBeforeTheReserves`, `SmallHolesBesideASnapshotStopBeforeTheReserves`,
`FullMetadataPoolAdmitsAHoleOnlyIfItFreesDataOrAddsNoExtent`, `FragmentedCloneTest`.

**Cost.** Such holes get `ENOSPC` while the `metadata` pool is full.
