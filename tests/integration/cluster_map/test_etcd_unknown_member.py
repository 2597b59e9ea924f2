"""An etcd member whose log has the id of the cluster, and a member id that the cluster lacks."""

import shutil

from cluster_map.test_etcd_replacement import store_quota_and_file, wait_for_raft_term
from commands.test_cluster import assert_quota_and_file_are_kept, read_etcd_member_ids
from harness import Cluster


def test_member_with_an_unknown_id_discards_its_log(cluster: Cluster) -> None:
    """Releases without a cluster token reused the cluster id. Here, the log is forked instead."""
    store_quota_and_file(cluster)
    names = cluster.list_node_names("etcd")
    directories = [node.data_directory for node in cluster.list_nodes("etcd")]
    cluster.stop_all()
    for directory in directories:
        shutil.copytree(directory, f"{directory}.main", ignore=shutil.ignore_patterns("*.tmp"))

    # Only the fork knows the new id of etcd-4.
    cluster.erase_nodes("etcd-4")
    cluster.start_nodes(*names)
    wait_for_raft_term(cluster, *names)
    unknown_id = read_etcd_member_ids(cluster, "etcd-4")["etcd-4"]
    cluster.kill_nodes("etcd-4")
    fork_term = wait_for_raft_term(cluster, *names[:4])
    cluster.stop_all()
    fork_directory = directories[4].rename(f"{directories[4]}.fork")
    cluster.erase_nodes(*names[:4])
    for directory in directories:
        shutil.move(f"{directory}.main", directory)

    # Each start raises the term, until the log of the fork is the oldest.
    main_term = 0
    while main_term <= fork_term:
        cluster.start_nodes(*names)
        main_term = wait_for_raft_term(cluster, *names)
        expected_ids = read_etcd_member_ids(cluster, "etcd-0")
        cluster.stop_all()
    cluster.erase_nodes("etcd-4")
    fork_directory.rename(directories[4])

    cluster.start_nodes(*names)
    wait_for_raft_term(cluster, *names)
    member_ids = read_etcd_member_ids(cluster, "etcd-4")
    assert member_ids.pop("etcd-4") not in (unknown_id, expected_ids.pop("etcd-4"))
    assert member_ids == expected_ids
    cluster.start_all()
    assert_quota_and_file_are_kept(cluster)
