"""Open issues of the map service."""

import shutil
from contextlib import suppress

import pytest

from checker.faults import has_problem
from epochfs import Client
from harness import Cluster, wait_until
from stored_cluster import CLUSTER_OPTIONS, ETCD_KEY_RANGE, call_etcd
from test_cluster_identity import erase_etcd, start_until_halted
from test_keys import get_key_states


@pytest.mark.xfail(reason="it needs `map restore`", raises=AssertionError, strict=True)
def test_map_service_recovers_from_a_rollback_of_etcd(unstarted_cluster: Cluster) -> None:
    """Two old etcd disks and a late member have this effect, after a wait of 60 s."""
    cluster = unstarted_cluster
    cluster.start_all(*CLUSTER_OPTIONS)
    old_entries = call_etcd(cluster, "range", ETCD_KEY_RANGE)["kvs"]
    cluster.run("pool", "set-quota", "data", "1GiB")
    erase_etcd(cluster)
    for entry in old_entries:
        call_etcd(cluster, "put", {"key": entry["key"], "value": entry["value"]})
    start_until_halted(cluster)
    with suppress(TimeoutError):
        wait_until(lambda: not has_problem(cluster, "etcd_state_lost"), "it recovers", timeout_s=15)
    assert not has_problem(cluster, "etcd_state_lost")


@pytest.mark.xfail(
    reason="no surviving state records the revocation", raises=AssertionError, strict=True
)
def test_forced_restore_without_mirrors_keeps_a_revocation(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*CLUSTER_OPTIONS)
    backup_path = cluster.directory / "map.backup"
    cluster.create_key("host")
    cluster.run("map", "backup", backup_path)
    cluster.run("key", "revoke", "host")
    erase_etcd(cluster)
    cluster.start_nodes(*cluster.list_node_names("map"))
    cluster.run("map", "restore", backup_path, "--force")
    assert get_key_states(cluster)["host"] == "revoked"


@pytest.mark.xfail(
    reason="no surviving state records the first restore", raises=AssertionError, strict=False
)
def test_two_forced_restores_from_one_backup_issue_different_ids(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 3)
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    erase_etcd(cluster)
    cluster.stop_all()
    node_directory = cluster.directory / "nodes"
    snapshot_directory = node_directory.rename(cluster.directory / "snapshot")

    def restore_and_create_inode() -> int:
        ignore = shutil.ignore_patterns("map-backup")
        shutil.copytree(snapshot_directory, node_directory, ignore=ignore)
        cluster.start_nodes(*cluster.list_node_names("etcd"), *cluster.list_node_names("map"))
        cluster.run("map", "restore", backup_path, "--force")
        cluster.start_all()
        with Client(cluster.config_path) as client:
            client.mkdir("/directory")
            inode = client.scandir("/")["directory"].inode
        cluster.stop_all()
        shutil.rmtree(node_directory)
        return inode

    assert restore_and_create_inode() != restore_and_create_inode()
