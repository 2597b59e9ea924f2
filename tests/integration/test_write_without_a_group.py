"""A write waits while no data group is writable. See journal/read-behind-a-waiting-write.md."""

import errno
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.faults import has_problem
from epochfs import Client
from harness import Cluster, wait_until
from test_space_reclamation import MIB, read_file, try_write_file


def start_with_one_full_node(cluster: Cluster) -> None:
    """Leaves exactly three nodes with space. None of them is marked out during a test."""
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 4, "--storage-quota", "256MiB")
    cluster.stop_all()
    config = re.sub(r'quota = ".*"', 'quota = "16MiB"', cluster.config_path.read_text(), count=1)
    cluster.config_path.write_text("repair_delay_seconds = 900\n" + config)
    cluster.start_all()
    with Client(cluster.config_path) as client:
        while not any(node["full"] for node in cluster.get_status()["nodes"]):
            assert try_write_file(client, f"/{os.urandom(8).hex()}", bytes(4 * MIB))


def kill_node_with_space(cluster: Cluster) -> None:
    cluster.kill_nodes("storage-1")
    wait_until(lambda: has_problem(cluster, "node_down"), "storage-1 is down")


@pytest.mark.parametrize("size", [100, 12 * MIB])
def test_file_is_readable_while_its_append_waits(unstarted_cluster: Cluster, size: int) -> None:
    cluster = unstarted_cluster
    start_with_one_full_node(cluster)
    mount = cluster.mount()
    content = os.urandom(size)
    with (
        Client(cluster.config_path) as reader,
        open(mount / "file", "ab", buffering=0) as file,
        ThreadPoolExecutor(2) as executor,
    ):
        file.write(b"old")
        kill_node_with_space(cluster)
        try:
            append = executor.submit(file.write, content)
            time.sleep(1)  # An earlier read would not have to revoke a stream with a write.
            assert executor.submit(read_file, reader, "/file").result(timeout=30) == b"old"
            assert not append.done()
        finally:
            cluster.start_nodes("storage-1")
        assert append.result(timeout=60) == size
        assert read_file(reader, "/file") == b"old" + content


def test_cancelled_write_fails_once_the_pool_is_full(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    start_with_one_full_node(cluster)
    with (
        ThreadPoolExecutor(2) as executor,
        Client(cluster.config_path) as reader,
        Client(cluster.config_path) as writer,
        writer.open_raw("/file", os.O_CREAT | os.O_WRONLY) as file,
    ):
        kill_node_with_space(cluster)
        try:
            append = executor.submit(file.append, b"refused")
            time.sleep(1)
            assert executor.submit(read_file, reader, "/file").result(timeout=30) == b""
        finally:
            cluster.run("node", "lost", "storage-1")
        with pytest.raises(OSError) as failure:
            append.result(timeout=60)
        assert failure.value.errno == errno.ENOSPC
        assert read_file(reader, "/file") == b""


def test_write_of_a_killed_caller_does_not_follow_a_truncation(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    start_with_one_full_node(cluster)
    path = cluster.mount() / "file"
    with Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        assert try_write_file(client, "/file", b"old")
        kill_node_with_space(cluster)
        try:
            writer = subprocess.Popen(["sh", "-c", 'echo late >> "$0"', path])
            time.sleep(2)
            writer.kill()
            writer.wait(timeout=30)
            executor.submit(client.open_raw, "/file", os.O_WRONLY | os.O_TRUNC).result(30).close()
        finally:
            cluster.start_nodes("storage-1")
        cluster.wait_until_healthy()
        time.sleep(2)  # A repeated write would apply meanwhile.
        assert read_file(client, "/file") == b""
