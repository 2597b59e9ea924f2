# Files kept the wrong quota after a failover or an upgrade

**Found by** a model's reading of the [fix for hard links](quotas-and-hard-links.md). Both cases were then reproduced on real processes.

| Symptom | Cause |
| --- | --- |
| A file outside a tree counted under its quota | Its link in the tree was deleted during the count, and a failover lost the list of links to check |
| A quota from 7726553 missed a file, or counted one outside | That release allowed hard links across a boundary |

**Fix.** `AssignmentAudit` scans the inode tables. An inode whose quota is that of none of its directories moves to theirs. It runs after
each resumed or repeated count, and once after the upgrade, between the counts of other trees.

A file that still has names under two quotas can count in only one, so `quota list` reports a link. Removing the quota, as
`quota set` does for a new one, was rejected: an upgrade would silently lift a limit. The file moves at the next `quota set`
after that link is gone.

**Test.** The last two tests of `test_quota_count.py`.

**Cost.** A count that scanned the inode tables now does so once more. One background scan after an upgrade with quotas, which a failover
of shard 0 restarts. Neither was timed on a large file system.
