# An etcd member with an id that the quorum does not know

Found by an independent test of upgrades and the operator's tools, by a model.

**Symptom.** After an upgrade, two members returned with copies of their disks that predate a loss of etcd, which the earlier
release had restored. Intact members exited with `panic: failed to update; member unknown`, again at each later start.

**Cause.** Earlier releases set no cluster token, so the recreated etcd has the cluster id of the previous one. A member that
waited with its log started with it once the others had a quorum. It published its attributes under a member id that this etcd
never had, and etcd panics when it applies that entry.

**Fix.** The launcher reads the member id from the write-ahead log. Once the others have a quorum, it fetches the member list from
the member that served the linearizable read, which has therefore replayed its log. If the list lacks the id, it discards the log
and rejoins under a new id. A member that is listed keeps its log and id, as before.

**Test.** `test_member_with_an_unknown_id_discards_its_log` forks the log to get such an id without an earlier release.

**Cost.** One more request in a cold start, on each of the two members that start last.

**Limit.** The check needs a quorum. A copy whose log has a higher term than the current logs is among the three that start
first, and so is unchecked. So is a member that has waited 120 s for a quorum.

**A test that failed by chance.** `test_old_disks_return_after_a_new_etcd_cluster_has_formed` failed once under load. It stopped the
cluster 2 s after its creation, when two members had not written a log yet, so two of its three "old disks" were empty. The setup of
that file's tests now waits until all five members serve a read.
