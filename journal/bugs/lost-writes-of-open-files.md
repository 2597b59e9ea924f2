# `fsck` passed a file that had lost its last writes

**Found by** a model's review of `node accept-loss`.

**Symptom.** A writer died with an open file, and all three members of its group lost their disks. After `accept-loss`, the file
lacked an acknowledged write, and `fsck` reported nothing.

**Cause.** `fsck` checks committed extents. Only the writer and the replicas knew of an uncommitted write.

**Fix.** The map keeps the version at which each group's loss was accepted. `fsck` reports a file whose exclusive stream has an
older segment in such a group. The recovery of that stream stores the finding in the inode, until the file is truncated to any size.

**Limits.** Nothing tells whether the stream had such a write, so an intact file can be listed too. If the journal has also lost
the opening of the stream, the file is not listed.

**Test.** `test_lost_records.py::test_fsck_reports_the_lost_last_write_of_an_open_file`. **Cost:** three added protobuf fields.
