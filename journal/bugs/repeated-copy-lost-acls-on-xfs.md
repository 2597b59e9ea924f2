# A repeated copy removed ACLs on XFS

**Found by** an independent test of the tree commands, by a model. The second `copy-tree` to XFS removed the ACLs, a round trip revived revoked ones, and below a default ACL every entry failed.

**Cause.** For root, XFS lists each ACL a second time as `trusted.SGI_ACL_*`. The command copied and removed that name like any other.

**Fix.** An attribute that describes its file system is neither read, set nor removed: `trusted.SGI_*` and `security.evm`. Those that 0.3.0 has stored in EpochFS are ignored too.
`rsync -AX` loses the ACLs in the same way on its second run, so the manual's backup and migration filter those names.

**Tests.** `test_acls_survive_repeated_copies_to_and_from_xfs` and `test_acls_survive_repeated_backups_to_xfs`.
