# etcd after a majority has lost its disks

**Found by** an independent test of the operator's tools, by a model.

**Symptoms.** With three of five disks erased and the two other members running or restarted, no new etcd cluster formed, so
`map restore` was impossible. With the two stopped, one did form. But at the next cold start their longer logs won the election,
which silently undid the restore and spliced two Raft logs.

**Cause.** A new etcd cluster had the cluster id and member ids of the first, since both derive from the peer URLs. A bootstrap
was allowed once a majority had no data, whatever the silent members held; and a member with data never gave it up without a quorum.

**First attempt.** A bootstrap needs every member to have no data, and a starting member discards its log once a majority has had
no data for 10 s. The same test broke that within minutes: three disks that were merely unmounted came back after the bootstrap, and
the members then held different keys. An empty directory does not prove that no old log exists.

**Fix.** In addition, each bootstrap has its own cluster token, the XOR of one random number per member. A member starts only once
all announce the same token, or another has started. A waiting member also announces the cluster id of its log, ignores the positions
of other clusters, and discards its log if a majority has no data of its cluster. A running member has no launcher to do so, so the
procedure restarts all five, and the waiting members' logs say so.

**Tests.** `test_etcd_replacement.py`: `test_restore_after_three_members_lose_their_disks` and
`test_no_new_etcd_cluster_forms_while_an_earlier_log_may_exist` fail on 7726553;
`test_old_disks_return_after_a_new_etcd_cluster_has_formed` has the case that broke the first attempt.

**Cost.** The first start of a cluster, and a restore after such a loss, need all five members instead of three.
