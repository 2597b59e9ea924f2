# The periodic comparison of replicas ignored their content

**Found by** a model that read the comparison while it fixed the adoption of foreign disks.

**How it shows.** An operator uses `adopt-disk` for another cluster's disk, whose segments have the same ids and lengths. After the
members' comparison, `status` reports no problem, while `fsck` finds 7 of 20 files with different replicas.

**Cause.** The digests cover ids and lengths, and each record's own checksum is valid.

**Fix.** The scrub, which reads every segment anyway, asks the next member for the checksum of their common prefix. Other content
arrives only with another disk, so a pass also begins 30 to 60 s after each start with records. `status` reports a difference
until the segment is deleted or equal.

Rejected: checksums in the digests need a new index format, and a read of all old records. Repair by majority would destroy
the only right copy after an erased member has copied from the foreign disk.

**Limit.** A read can return the content of a foreign disk that the [check of starts](disk-of-a-clone.md) misses.

**Tests.** `test_periodic_comparison_finds_different_content` and `RepairTest.StatusWarnsWhileReplicasHaveDifferentContent`.

**Cost.** A scrub reads each replica twice, sends one request for each segment, and also runs after each restart.

**An error of the test.** `test_fsck_finds_replicas_with_different_content` failed in 2 of 28 runs. It needs a segment with the same id and random group
in both copies, which 20 files lack with a probability of about 7%. It now writes 100.
