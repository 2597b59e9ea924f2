"""Open limits of full pools. See journal/bugs/space-open-limits.md."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import epochfs
from harness import Cluster
from storage.test_recovery_on_full_nodes import check_files_of_dead_writer
from storage.test_space_reclamation import CREATE_FLAGS, MIB, try_write_file


# Not strict: placement is random, and a slow writer commits most writes before it dies.
@pytest.mark.xfail(
    reason="recovery needs space for a copy of each overwrite", raises=TimeoutError, strict=False
)
def test_overwritten_files_of_a_dead_writer_are_readable_with_full_nodes_and_one_down(
    unstarted_cluster: Cluster,
) -> None:
    check_files_of_dead_writer(unstarted_cluster, file_count=20, size=2 * MIB, initial_size=2 * MIB)


@pytest.mark.xfail(reason="an open file is compacted only on a full pool", raises=AssertionError)
def test_overwritten_bytes_of_an_open_file_cause_no_enospc(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    with epochfs.Client(cluster.config_path) as client:
        with client.open_raw("/file", CREATE_FLAGS) as file:
            for index in range(30):  # Each write leaves one byte of its predecessor.
                file.pwrite(os.urandom(MIB), index)
            assert try_write_file(client, "/other", bytes(20 * MIB))


@pytest.mark.xfail(
    reason="only a checkpoint frees the journal, and it needs the map", raises=TimeoutError
)
def test_changes_continue_during_a_long_map_outage(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    map_names = cluster.list_node_names("map")
    with epochfs.Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        assert try_write_file(client, "/file", b"x")
        cluster.kill_nodes(*map_names)
        try:
            for _ in range(400):
                change = executor.submit(client.setxattr, "/file", "user.a", os.urandom(32 << 10))
                change.result(timeout=15)
        finally:
            cluster.start_nodes(*map_names)
