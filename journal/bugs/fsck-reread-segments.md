# fsck read a segment once for each page of extents

**Found by** an independent test of the limits, by a model.

**Symptom.** `fsck` read 208 GiB for a snapshot's fragmented file of 375 MiB.

**Cause.** A shard reports the segments of a preserved file for each page of its extents, and a storage node verifies a whole replica for each request.

**Rule.** One run verifies an intact segment once, however many extents, versions and clones refer to it.

**Fix.** `ReplicaVerifier` remembers the verified lengths of up to 262,144 segments, which takes about 8 MiB, and verifies a segment for one caller at a time.
It does not remember damage, so each affected file is still reported.

**Test.** `UndoRowTest.FsckReadsEachSegmentOfAFragmentedFileOnce`.
