# In a map outage, a dead client kept deletions from freeing quota

**Found by** an independent test of quotas, by a model: writing and deleting 5 MiB under a limit of 8 MiB gave `EDQUOT` the second time.

**Cause.** A session that misses its lease loses its grants, so [every file counts as open](open-file-lifetime.md) until its eviction.

**Fix.** The lost grants were on files that existed then. Inode ids increase, so the shard records the first file that is created
afterwards, and trusts its grants from that id on. Each further missed lease resets that id. So would a create by the suspended session
itself. An orphan that must wait no longer delays the deletion of others.

**Test.** `test_unlink_of_a_new_file_frees_quota_beside_a_dead_client_in_a_map_outage`.
`OpenFileTest.SecondMissedLeaseKeepsFilesThatAreNewerThanTheFirst` checks the reset. **Cost.** None.

**Older files.** A session that was connected had a grant on each open file, so the shard now retains only those files.
The test is `test_unlink_of_an_old_file_frees_quota_beside_a_dead_client_in_a_map_outage`.

**Still open.** A file that the dead client had cached keeps its quota until the eviction, and after a failover every older file does.
The client may have it open and may return, so neither deleting it nor ending its charge is safe. Knowing would take a journaled request
for each `open`. The expected failure is in `test_known_issues_quotas.py`.
