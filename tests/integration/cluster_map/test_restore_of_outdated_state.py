"""`map restore` with a copy of the map or a backup file that lacks later nodes or shards."""

import shutil
from pathlib import Path

import pytest

from checker.faults import has_problem
from cluster_map.test_cluster_identity import (
    CLUSTER_OPTIONS,
    MINIMAL_CLUSTER_OPTIONS,
    check_files,
    erase_etcd,
    restart_all,
    start_until_halted,
    write_files,
)
from harness import Cluster, wait_until
from stored_cluster import ETCD_KEY_RANGE, call_etcd, kill_all_but_etcd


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


def lose_etcd_with_an_outdated_copy(cluster: Cluster) -> Path:
    """Leave only storage-0 running, with a copy that lacks the files and the nodes 3 to 5.

    Return the path of a configuration that lacks these nodes too.
    """
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    old_config_path = Path(shutil.copy(cluster.config_path, cluster.directory / "old.toml"))
    cluster.kill_nodes("storage-0")
    for _ in range(3):
        cluster.run("cluster", "add-storage", cluster.directory)
    write_files(cluster)
    summary_path = cluster.get_node("metadata-0").data_directory / "map-summary"
    wait_until(lambda: b"storage-5" in summary_path.read_bytes(), "metadata-0 has stored the nodes")
    kill_all_but_etcd(cluster)
    call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)
    cluster.start_nodes(*cluster.list_node_names("map"), "storage-0")
    return old_config_path


def test_restore_counts_nodes_that_only_a_metadata_server_knows(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    command = ("map", "restore", "--config", lose_etcd_with_an_outdated_copy(cluster))
    log_path = cluster.log_directory / "metadata-0.log"
    cluster.start_nodes("metadata-0")
    wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")

    def is_restore_refused() -> bool:
        result = cluster.run(*command, check=False)
        assert result.returncode != 0
        return "storage-3, storage-4, storage-5 supplied no current copy" in result.stderr

    wait_until(is_restore_refused, "the restore names the added nodes")
    cluster.start_nodes(*(f"storage-{index}" for index in range(2, 6)))
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "the map is restored")
    restart_all(cluster)
    check_files(cluster)
    assert "a clone" not in log_path.read_text()


@pytest.mark.parametrize("should_accept_loss", [False, True])
def test_node_that_a_restore_omitted_keeps_its_data(
    unstarted_cluster: Cluster, should_accept_loss: bool
) -> None:
    """No running server knows the node, so the restore cannot count it."""
    cluster = unstarted_cluster
    command = ("map", "restore", "--config", lose_etcd_with_an_outdated_copy(cluster))
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "the map is restored")
    log_path = cluster.log_directory / "storage-3.log"

    def has_joined() -> bool:
        return log_path.read_text().count("started as node_id") > 1

    cluster.run("cluster", "start", cluster.directory, "storage-3", check=False)
    wait_until(
        lambda: cluster.get_node("storage-3").pid is None or has_joined(), "it has exited or joined"
    )
    assert not has_joined() and "took an outdated copy" in log_path.read_text()
    if should_accept_loss:
        (cluster.get_node("storage-3").data_directory / "adopt-disk").touch()
        cluster.start_nodes("storage-3")
        wait_until(has_joined, "storage-3 has joined")
        return
    cluster.stop_all()
    cluster.erase_nodes(*cluster.list_node_names("etcd"))
    shutil.rmtree(cluster.get_node("storage-0").data_directory / "map-backup")
    start_until_halted(cluster)
    cluster.run("map", "restore", "--force")
    restart_all(cluster)
    check_files(cluster)


def test_node_that_is_declared_lost_after_a_restore_returns(unstarted_cluster: Cluster) -> None:
    """Its disk has a later epoch than the restored copy, which lists the node."""
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    write_files(cluster)
    cluster.kill_nodes("storage-0", "storage-1")
    cluster.restart_nodes("storage-2")
    log_path = cluster.log_directory / "storage-2.log"

    def count_starts() -> int:
        return log_path.read_text().count("started as node_id")

    wait_until(lambda: count_starts() == 2, "storage-2 has stored a later epoch")
    kill_all_but_etcd(cluster)
    call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)
    cluster.start_nodes(*(name for name in cluster.list_node_names() if name != "storage-2"))
    wait_until(
        lambda: cluster.run("map", "restore", check=False).returncode == 0, "the map is restored"
    )
    wait_until(
        lambda: cluster.run("node", "lost", "storage-2", check=False).returncode == 0,
        "storage-2 is lost",
    )
    cluster.run("cluster", "start", cluster.directory, "storage-2", check=False)
    wait_until(
        lambda: cluster.get_node("storage-2").pid is None or count_starts() > 2,
        "it has exited or joined",
    )
    assert "took an outdated copy" not in log_path.read_text()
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
