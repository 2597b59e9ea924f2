"""Open limits of full pools. See journal/bugs/space-open-limits.md."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import epochfs
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, wait_until
from harness.program import DeferredCommand
from storage.test_lowered_quota import restart_with_quota
from storage.test_recovery_on_full_nodes import check_files_of_dead_writer
from storage.test_space_reclamation import CREATE_FLAGS, MIB, get_used_bytes, try_write_file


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


@pytest.mark.long_scenario
@pytest.mark.xfail(reason="compaction skips a segment that was shared", raises=TimeoutError)
def test_clone_keeps_only_its_own_size(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    mount, size = cluster.mount(), 4 * MIB
    (mount / "source").write_bytes(bytes(3 * size))
    with open(mount / "source", "rb") as source, open(mount / "clone", "wb") as clone:
        assert os.copy_file_range(source.fileno(), clone.fileno(), size) == size
    wait_until(lambda: get_used_bytes(cluster) >= 3 * size, "the pool counts the source")
    (mount / "source").unlink()
    wait_until(lambda: get_used_bytes(cluster) < 2 * size, "the space is free", timeout_s=30)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs requires root")
@pytest.mark.xfail(reason="the node takes it for a lowered quota", raises=AssertionError)
def test_full_node_starts_on_a_file_system_that_reports_a_smaller_size(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS, "--storage-quota", "128MiB")
    directory = cluster.get_node("storage-0").data_directory
    cluster.kill_nodes("storage-0")
    original_directory = directory.rename(directory.with_name("original"))
    directory.mkdir()
    with ExitStack() as cleanup:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", directory], check=True)
        cleanup.callback(DeferredCommand("umount", "--lazy", directory).run)
        shutil.copytree(original_directory, directory, dirs_exist_ok=True)
        cluster.start_nodes("storage-0")
        cluster.wait_until_healthy()
        with epochfs.Client(cluster.config_path) as client:
            while try_write_file(client, f"/{os.urandom(8).hex()}", bytes(MIB)):
                pass
        cluster.pause_nodes("storage-0")
        size = shutil.disk_usage(directory).used + 4 * MIB
        subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)
        cluster.resume_nodes("storage-0")
        assert restart_with_quota(cluster, previous_mib=128, quota_mib=128)
