# Extended attributes escaped every quota

**Found by** an independent test of quotas, by a model.

**Symptom.** A user with a quota of 1 MiB and 100 files filled the storage nodes, with up to 16 MiB of attributes on each file.

**Cause.** Only file data was charged.

**Fix.** An inode's attributes beyond 4 KiB count against both byte limits. The charges have their own rows, which a shard compares
with their inodes at each activation, because release 0.3.0 changes inodes without them.

**Rejected.** A size in the inode would make each user's row wrong after a deletion by 0.3.0, and so needs a new feature level. Adding it to
`allocated_bytes` fails that release's `fsck`. A lower limit per inode breaks documented use and still escapes the quota.

**Tests.** `LargeXattrsCountAgainstBothQuotas`, `TakeoverCorrectsTheChargeOfXattrs`.

**Cost.** Setting an attribute reads the inode's others. A check of a quota reads one more cached row. Attributes from an earlier
release count from the next change of an attribute of their inode on.
