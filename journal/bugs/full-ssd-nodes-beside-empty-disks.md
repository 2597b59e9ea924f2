# Full SSD nodes failed every create beside empty hard disks

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The namespace outgrew five small `ssd` nodes. Every create gave `ENOSPC`, and adding an `hdd` node, as `status` advised, changed nothing.

**Cause.** The pool left the SSDs only if its part on other nodes did not fit on them ([full-ssd-nodes.md](full-ssd-nodes.md)), and that part was empty.

**Fix.** It also leaves them if fewer than three of their domains have space for the namespace, while three other domains have.

**A failed first version.** With only that, one of two runs that then filled the hard disks too stayed full after everything was deleted. The last three nodes with space shared no group, so
the pool was flagged too late for a checkpoint. It is now flagged as soon as each active group has a full member. That rule first applied only while the pool exceeded the SSDs, but one of two such runs
without device classes stayed full in the same way (`MetadataPoolIsFullWhileItsNodesWithSpaceShareNoGroup`, which also checks that added nodes clear the flag).

**Tests.** `PoolThatFillsTheSsdsContinuesOnOtherNodes`. `MetadataPoolOnSsdsIsFullOnlyOnceOtherNodesAre` replaces a test that expected the flag beside empty disks. It requires the flag whenever no group can take a checkpoint.

**Cost.** Journals move to hard disks when the SSDs are full.
