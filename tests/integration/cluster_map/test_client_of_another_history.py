"""A mount that outlives its cluster, whose successor has the same keys and inode numbers."""

import errno
import os
import shutil
from contextlib import ExitStack, suppress

import pytest

from checker.faults import has_problem
from epochfs import Client
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS, erase_etcd, restart_all
from harness import Cluster, wait_until

FILE_COUNT = 8


@pytest.mark.parametrize("successor", ["new", "new_with_ended_instances", "restored"])
def test_old_descriptors_change_no_file_of_the_successor(
    unstarted_cluster: Cluster, successor: str
) -> None:
    def use_instance_ids() -> None:
        for _ in range(15):
            Client(cluster.config_path).close()

    def is_refused() -> bool:
        try:
            os.mkdir("directory", dir_fd=root_descriptor)
        except OSError as error:
            return error.errno == errno.EACCES
        return False

    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.stop_all()
    backup_directory = shutil.copytree(cluster.directory / "nodes", cluster.directory / "backup")
    cluster.start_all()
    for size in range(10, 50):  # The successor stays below the mount's epoch.
        cluster.run("pool", "set-quota", "data", f"{size}GiB")
    use_instance_ids()
    old_mount = cluster.mount()
    with ExitStack() as stack:
        root_descriptor = os.open(old_mount.path, os.O_PATH)
        stack.callback(os.close, root_descriptor)
        descriptors = []
        for index in range(FILE_COUNT):
            (old_mount / str(index)).write_text("old")
            # Without O_PATH, each child process would wait for the paused mount to close it.
            descriptors.append(os.open(old_mount / str(index), os.O_PATH))
            stack.callback(os.close, descriptors[-1])
        for index in range(100):  # The successor stays below the mount's journal offset.
            (old_mount / f"link-{index}").symlink_to("x" * 4000)
        cluster.stop_all()
        cluster.erase_nodes(*cluster.list_node_names())
        if successor == "restored":
            shutil.copytree(backup_directory, cluster.directory / "nodes", dirs_exist_ok=True)
        old_mount.pause()
        stack.callback(old_mount.resume)
        cluster.start_all()
        new_mount = cluster.mount()
        for index in range(FILE_COUNT):
            (new_mount / str(index)).write_text("new")
            (new_mount / f"directory-{index}").mkdir()  # Gives even and odd inode numbers.
        if successor == "new_with_ended_instances":
            use_instance_ids()
            use_instance_ids()
        old_mount.resume()

        for descriptor in descriptors:
            with suppress(OSError):
                os.truncate(f"/proc/self/fd/{descriptor}", 0)
        assert {(new_mount / str(index)).read_text() for index in range(FILE_COUNT)} == {"new"}
        wait_until(is_refused, "the old mount refuses calls")
        assert not (new_mount / "directory").exists()


def test_client_of_an_emptied_etcd_rejoins_after_the_restore(unstarted_cluster: Cluster) -> None:
    """It connects before the halt, to a temporary history in which no shard has served it."""
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with Client(cluster.config_path) as client:
        client.mkdir("/directory")
    erase_etcd(cluster)
    cluster.erase_nodes("metadata-0")
    cluster.start_nodes(*cluster.list_node_names("map"), "metadata-0")

    def can_list_root() -> bool:
        try:
            return client.listdir("/") == ["directory"]
        except OSError as error:
            assert error.errno == errno.EIO  # The eviction ends a call that is in progress.
            return False

    with Client(cluster.config_path) as client:
        cluster.start_nodes(*cluster.list_node_names("storage"))
        wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")
        wait_until(
            lambda: cluster.run("map", "restore", check=False).returncode == 0,
            "the map is restored",
        )
        restart_all(cluster)
        wait_until(can_list_root, "the client has rejoined")
