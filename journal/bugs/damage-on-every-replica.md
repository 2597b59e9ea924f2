# A read failed although each record had an intact copy

**Found by** a review of the read path, and reproduced by an independent test of storage repair, both by a model.

**Symptom.** With a different record damaged on each of the three replicas, a read over all three gave `EIO`.

**Cause.** A read took its whole range from one replica.

**Fix.** A range that no replica returns is read in halves, recursively. A range with a lost byte fails after at most
24 more passes, since the first half that fails ends the read.

**Test.** `test_replica_placement.py::test_read_combines_replicas_with_different_damaged_records` fails on 7726553.
**Cost:** none without damage.
