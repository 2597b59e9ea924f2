# A hard link across a quota's boundary was counted wrongly

**Found by** a model's audit of the documents, and an independent test of quotas, by a model.

**How it showed.** A file with links in two trees counted only in the first that got a quota, so the second could be exceeded. A file
whose link in a tree was deleted stayed under that quota: writes outside any quota gave `EDQUOT`, and links gave `EXDEV`.

**Cause.** An inode records one quota. `link` and `rename` keep all names of a file under it, but `quota set` did not.

**Fix.** `quota set` obeys the same rule. The count collects the directories of each file with several links. Once the tree is assigned,
no link can cross its boundary, so the authority checks that all of them have the new quota. Otherwise it removes the quota again, and
the command names the link. A failover loses only that name.

Rejected by reasoning: a set of quotas in each inode. Each write would need several allowances, and each unlink would have to read the
directories of all other links, on any shard.

**Test.** `test_quota_is_refused_for_a_tree_with_a_hard_link_outside`.

**Cost.** Such a tree gets no quota until the link is replaced by a copy. During a count, the authority holds the id of each file with
several links. Earlier quotas are [audited](quota-audit.md).

**A link that is deleted during a refusal.** An independent test of this fix, by a model, found files outside the tree that kept the
removed quota's id, and so had no limit: the removal walked only the tree. It now scans the shards if the quota still counts a file.
The test is `test_refused_quota_keeps_no_file_whose_link_was_deleted_meanwhile`.
