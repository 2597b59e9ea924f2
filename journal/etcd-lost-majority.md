# etcd after a majority has lost its disks

**Found by** an independent test of the operator's tools, by a model.

**Symptoms.** With three of five disks erased and the two other members running or restarted, no new etcd cluster formed, so
`map restore` was impossible. With the two stopped, one did form. But at the next cold start their longer logs won the election,
which silently undid the restore and spliced two Raft logs.

**Cause.** A new etcd cluster has the cluster id and member ids of the first, since both derive from the peer URLs. A bootstrap
was allowed once a majority had no data, whatever the silent members held; and a member with data never gave it up without a quorum.

**Options.** A random cluster token would separate the two clusters, but the founding members would have to agree on it without
a consensus service, and two tokens could leave both without a quorum. It was not built.

**Fix.** A bootstrap needs every member to have no data, so no earlier log exists. A starting member discards its log once a
majority has had no data for 10 s, since that log can never get a quorum again. A running member has no launcher to do so, so the
procedure restarts all five, and the waiting members' logs say so.

**Tests.** `test_etcd_replacement.py`: `test_restore_after_three_members_lose_their_disks` and
`test_no_new_etcd_cluster_forms_while_an_earlier_log_may_exist` fail on 7726553.

**Cost.** The first start of a cluster, and a restore after such a loss, need all five members instead of three.
