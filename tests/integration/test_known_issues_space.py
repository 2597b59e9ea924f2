"""Open limits of full pools. See journal/space-open-limits.md."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import epochfs
from harness import Cluster
from test_space_reclamation import CREATE_FLAGS, MIB, read_file, try_write_file

WRITE_AND_DIE = """
import epochfs, os, signal, sys
file = epochfs.Client(sys.argv[1]).open_raw("/file", os.O_WRONLY | os.O_CREAT)
file.append(bytes(int(sys.argv[2])))
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.xfail(
    reason="the kernel splits the call, and returns a short count",
    raises=AssertionError,
    strict=True,
)
def test_large_write_on_a_mount_applies_completely_or_not_at_all(
    unstarted_cluster: Cluster,
) -> None:
    unstarted_cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    path = unstarted_cluster.mount() / "file"
    with path.open("wb", buffering=0) as file, suppress(OSError):
        file.write(bytes(64 * MIB))
    assert path.stat().st_size in (0, 64 * MIB)


@pytest.mark.xfail(reason="recovery needs space for a copy of the last write", strict=False)
def test_file_of_a_dead_writer_is_readable_with_full_nodes_and_one_down(
    unstarted_cluster: Cluster,
) -> None:
    cluster, size = unstarted_cluster, 24 * MIB
    cluster.start_all("--storage-nodes", 4, "--storage-quota", "64MiB")
    writer = subprocess.run(
        [sys.executable, "-c", WRITE_AND_DIE, cluster.config_path, str(size)],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
    )
    assert writer.returncode == -signal.SIGKILL
    with epochfs.Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        while try_write_file(client, f"/{os.urandom(8).hex()}", bytes(MIB)):
            pass
        cluster.kill_nodes("storage-0")
        read = executor.submit(read_file, client, "/file")
        try:
            assert read.result(timeout=35) == bytes(size)
        finally:
            cluster.start_nodes("storage-0")


@pytest.mark.xfail(reason="a file with an open stream is not compacted", strict=True)
def test_overwritten_bytes_of_an_open_file_cause_no_enospc(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    with epochfs.Client(cluster.config_path) as client:
        with client.open_raw("/file", CREATE_FLAGS) as file:
            for index in range(30):  # Each write leaves one byte of its predecessor.
                file.pwrite(os.urandom(MIB), index)
            assert try_write_file(client, "/other", bytes(20 * MIB))


@pytest.mark.xfail(reason="only a checkpoint frees the journal, and it needs the map", strict=True)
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
