# The periodic comparison of replicas ignores their content (open)

**Found by** a model that read the comparison while it fixed the adoption of foreign disks.

**How it shows.** An operator uses `adopt-disk` for another cluster's disk, whose segments have the same ids and lengths. After the
members' comparison, `status` reports no problem, while `fsck` finds 7 of 20 files with different replicas.

**Cause.** The digests cover ids and lengths, and each record's own checksum is valid. No fix was built; run `fsck` after `adopt-disk`.

**Test.** `test_periodic_comparison_finds_different_content`, which is expected to fail.
