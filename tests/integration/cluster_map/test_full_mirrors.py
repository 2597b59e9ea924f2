"""Storage nodes whose disks have no space for their copies of the map."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import pytest

from checker.faults import has_problem
from epochfs import Client
from harness import Cluster, wait_until
from harness.program import DeferredCommand
from stored_cluster import ETCD_KEY_RANGE, call_etcd

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs requires root")


@contextmanager
def fill_mirror_directories(cluster: Cluster, names: list[str]) -> Iterator[None]:
    """Move each node's copy of the map to a full file system, and restart the cluster."""
    cluster.stop_all()
    directories = [cluster.get_node(name).data_directory / "map-backup" for name in names]
    with ExitStack() as cleanup:
        for directory in directories:
            original_directory = directory.rename(directory.with_name("original"))
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", directory], check=True)
            cleanup.callback(DeferredCommand("umount", "--lazy", directory).run)
            shutil.copytree(original_directory, directory, dirs_exist_ok=True)
            with suppress(OSError):
                (directory / "other.data").write_bytes(bytes(2 << 20))
        cluster.start_nodes(*cluster.list_node_names())
        yield


def start_cluster(cluster: Cluster, node_count: int) -> list[str]:
    """Write /file, and return the storage nodes, those with the newest copy of the map first."""
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", node_count)
    with Client(cluster.config_path) as client, client.open("/file", "w") as file:
        file.write("content")

    def get_copy_time(name: str) -> float:
        paths = cluster.get_node(name).data_directory.glob("map-backup/0")
        return max((path.stat().st_mtime for path in paths), default=0)

    return sorted(cluster.list_node_names("storage"), key=get_copy_time, reverse=True)


def read_and_remove_file(cluster: Cluster) -> None:
    wait_until(lambda: has_problem(cluster, "node_full"), "a mirror is reported", timeout_s=60)
    with Client(cluster.config_path) as client:
        with client.open("/file") as file:
            assert file.read() == "content"
        client.unlink("/file")


def erase_etcd_and_restart(cluster: Cluster) -> None:
    cluster.kill_nodes(*(node.name for node in cluster.list_nodes() if node.role != "etcd"))
    call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)
    cluster.start_nodes(*cluster.list_node_names())
    wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")


def test_spare_nodes_replace_full_mirrors(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    names = start_cluster(cluster, node_count=6)
    with fill_mirror_directories(cluster, names[:3]):
        read_and_remove_file(cluster)
        copy_times = {
            (cluster.get_node(name).data_directory / "map-backup" / "0").stat().st_mtime_ns
            for name in names[3:]
        }
        full_path = cluster.get_node(names[0]).data_directory / "map-backup" / "other.data"
        assert min(copy_times) > full_path.stat().st_mtime_ns


def test_shards_work_with_only_full_mirrors_and_a_restore_distrusts_them(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    with fill_mirror_directories(cluster, start_cluster(cluster, node_count=3)):
        read_and_remove_file(cluster)
        erase_etcd_and_restart(cluster)
        assert "--force" in cluster.run("map", "restore", check=False).stderr


def test_mirrors_catch_up_once_space_is_freed(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    names = start_cluster(cluster, node_count=3)
    with fill_mirror_directories(cluster, names):
        read_and_remove_file(cluster)
        for name in names:
            (cluster.get_node(name).data_directory / "map-backup" / "other.data").unlink()
        cluster.wait_until_healthy()
        erase_etcd_and_restart(cluster)
        cluster.run("map", "restore")
