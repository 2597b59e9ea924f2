"""Open limits of `map restore`. See journal/bugs/mirror-of-an-earlier-restore.md."""

import re
import shutil

import pytest

from checker.faults import has_problem
from cluster_map.test_cluster_identity import (
    MINIMAL_CLUSTER_OPTIONS,
    erase_etcd,
    restart_all,
    start_until_halted,
)
from harness import Cluster, wait_until
from stored_cluster import ETCD_KEY_RANGE, call_etcd, kill_all_but_etcd


@pytest.mark.xfail(reason="both restores have one base", raises=AssertionError)
def test_node_that_joined_only_the_first_of_two_restores_causes_no_halt(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    map_names = cluster.list_node_names("map")
    mirror_path = cluster.get_node("storage-0").data_directory / "map-backup"

    def restore_without_storage_0() -> None:
        kill_all_but_etcd(cluster)
        call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)
        cluster.start_nodes(*map_names, "storage-1", "storage-2")
        wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")
        wait_until(
            lambda: cluster.run("map", "restore", check=False).returncode == 0,
            "the map is restored",
        )
        cluster.run("cluster", "stop", cluster.directory, "storage-1", "storage-2")

    def read_mirror() -> set[bytes]:
        return {path.read_bytes() for path in mirror_path.iterdir() if "." not in path.name}

    restore_without_storage_0()
    old_records = read_mirror()
    cluster.start_nodes("storage-0")
    wait_until(lambda: read_mirror() != old_records, "storage-0 has mirrored the first restore")
    restore_without_storage_0()
    old_records = read_mirror()
    cluster.start_nodes("storage-0")
    wait_until(
        lambda: read_mirror() != old_records or has_problem(cluster, "etcd_state_lost"),
        "storage-0 has accepted or refused the second restore",
    )
    assert not has_problem(cluster, "etcd_state_lost")


@pytest.mark.xfail(reason="a restore adds to its copy's epoch", raises=AssertionError)
def test_forced_restore_of_a_backup_from_before_two_restores_advances_the_epoch(
    unstarted_cluster: Cluster,
) -> None:
    """See journal/bugs/backup-from-before-two-restores.md."""

    def restore_map(*arguments: str) -> int:
        start_until_halted(cluster)
        output = cluster.run("map", "restore", *arguments).stdout
        return int(re.findall(r"at epoch (\d+)", output)[0])

    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    for _ in range(2):
        erase_etcd(cluster)
        last_epoch = restore_map()
        restart_all(cluster)
    erase_etcd(cluster)
    for node in cluster.list_nodes("storage"):
        shutil.rmtree(node.data_directory / "map-backup")
    assert restore_map(str(backup_path), "--force") > last_epoch
