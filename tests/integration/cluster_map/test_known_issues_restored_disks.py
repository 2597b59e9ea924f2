"""An open limit of restored clusters. The test asserts the correct behavior."""

import os
import shutil
from contextlib import ExitStack, suppress

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from epochfs import Client
from harness import Cluster

FILE_COUNT = 8


@pytest.mark.long_scenario
# Not strict: the restored cluster can issue other inode numbers.
@pytest.mark.xfail(reason="a copy issues the same ids", raises=AssertionError, strict=False)
def test_idle_client_changes_no_file_of_a_restored_cluster(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.stop_all()
    backup_directory = shutil.copytree(cluster.directory / "nodes", cluster.directory / "backup")
    cluster.start_all()
    old_mount = cluster.mount()
    with ExitStack() as stack:
        descriptors = []
        for index in range(FILE_COUNT):
            (old_mount / str(index)).write_text("old")
            descriptors.append(os.open(old_mount / str(index), os.O_PATH))
            stack.callback(os.close, descriptors[-1])
        old_mount.pause()
        stack.callback(old_mount.resume)
        cluster.stop_all()
        cluster.erase_nodes(*cluster.list_node_names())
        shutil.copytree(backup_directory, cluster.directory / "nodes", dirs_exist_ok=True)
        cluster.start_all()
        new_mount = cluster.mount()
        for index in range(FILE_COUNT):
            (new_mount / str(index)).write_text("new")
        for _ in range(30):  # Ends the old mount's instance id, and passes its epoch.
            Client(cluster.config_path).close()
        cluster.restart_nodes("metadata-0")
        old_mount.resume()
        for descriptor in descriptors:
            with suppress(OSError):
                os.truncate(f"/proc/self/fd/{descriptor}", 0)
        assert {(new_mount / str(index)).read_text() for index in range(FILE_COUNT)} == {"new"}
