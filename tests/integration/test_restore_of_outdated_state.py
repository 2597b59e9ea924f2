"""`map restore` with a copy of the map or a backup file that lacks later nodes or shards."""

import pytest

from checker.faults import has_problem
from harness import Cluster, wait_until
from stored_cluster import ETCD_KEY_RANGE, call_etcd, kill_all_but_etcd
from test_cluster_identity import (
    CLUSTER_OPTIONS,
    MINIMAL_CLUSTER_OPTIONS,
    check_files,
    erase_etcd,
    restart_all,
    write_files,
)


@pytest.mark.parametrize("node_state", ["added", "lost"])
def test_restore_counts_nodes_that_an_outdated_copy_omits(
    unstarted_cluster: Cluster, node_state: str
) -> None:
    cluster = unstarted_cluster
    if node_state == "added":
        cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
        cluster.kill_nodes("storage-0")
        cluster.run("cluster", "add-storage", cluster.directory)
    else:
        cluster.start_all(*CLUSTER_OPTIONS)
        cluster.kill_nodes("storage-4")
        cluster.erase_nodes("storage-4")
        wait_until(lambda: has_problem(cluster, "node_down"), "storage-4 is down")
        cluster.run("node", "lost", "storage-4")
        wait_until(lambda: not has_problem(cluster, "groups_degraded"), "the groups are repaired")
        cluster.kill_nodes("storage-0", "storage-1")
        cluster.start_nodes("storage-4")
    write_files(cluster)
    kill_all_but_etcd(cluster)
    call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)
    stopped_names = cluster.list_node_names("storage")[-3:]
    cluster.start_nodes(*(name for name in cluster.list_node_names() if name not in stopped_names))

    def is_restore_refused() -> bool:
        result = cluster.run("map", "restore", check=False)
        assert result.returncode != 0
        return f"nodes {', '.join(stopped_names)} supplied no current copy" in result.stderr

    wait_until(is_restore_refused, "the restore names only the stopped nodes")
    cluster.start_nodes(*stopped_names)
    wait_until(
        lambda: cluster.run("map", "restore", check=False).returncode == 0, "the map is restored"
    )
    restart_all(cluster)
    check_files(cluster)


def test_shard_is_added_again_after_a_restore_without_it(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    cluster.run("shard", "add")
    cluster.run("status", "--wait")
    erase_etcd(cluster)
    cluster.start_nodes(*cluster.list_node_names("map"))
    cluster.run("map", "restore", backup_path, "--force")
    cluster.start_all()
    cluster.run("shard", "add")
    cluster.run("status", "--wait")
