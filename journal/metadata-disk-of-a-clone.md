# A metadata server serves the names of a clone's disk (open)

**Found by** an independent test of the detection of clones, by a model.

**Symptom.** Two copies of a stopped cluster each created 300 directories. With the other copy's disk, a metadata server listed
that copy's directories and none of its own. `status` and `fsck` reported nothing.

**Cause.** `LocalReplica::ApplyImage` compares only the journal's id and offsets, which can be equal in both copies.

**No fix was attempted.** The replica would have to record a random id of the takeover that wrote its last batch.

**Test.** `test_metadata_disk_of_a_clone_serves_no_names` is an expected failure.
