"""A write waits while no data group is writable. See journal/read-behind-a-waiting-write.md."""

import errno
import os
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from checker.faults import has_problem
from epochfs import Client
from harness import Cluster, wait_until
from test_space_reclamation import MIB, read_file, try_write_file


def start_with_one_small_node(cluster: Cluster) -> None:
    """Of four nodes, storage-0 is the small one. No node is marked out during a test."""
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 4, "--storage-quota", "256MiB")
    cluster.stop_all()
    config = re.sub(r'quota = ".*"', 'quota = "16MiB"', cluster.config_path.read_text(), count=1)
    cluster.config_path.write_text("repair_delay_seconds = 900\n" + config)
    cluster.start_all()


@contextmanager
def block_writes(cluster: Cluster) -> Iterator[None]:
    """Keep storage-1 down and storage-0 full, which leaves two nodes with space."""
    should_stop = threading.Event()

    def fill_nodes() -> None:
        while not should_stop.is_set():
            try_write_file(client, f"/{os.urandom(8).hex()}", bytes(MIB // 16))

    def is_blocked() -> bool:
        return has_problem(cluster, "node_full") and has_problem(cluster, "pool_unwritable")

    with Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        cluster.kill_nodes("storage-1")
        try:
            filler = executor.submit(fill_nodes)
            wait_until(is_blocked, "no data group is writable")
            yield
        finally:
            should_stop.set()
            cluster.start_nodes("storage-1")
        filler.result()


@pytest.mark.parametrize("size", [MIB, 12 * MIB])
def test_file_is_readable_while_its_append_waits(unstarted_cluster: Cluster, size: int) -> None:
    cluster = unstarted_cluster
    start_with_one_small_node(cluster)
    content = os.urandom(size)
    with (
        Client(cluster.config_path) as reader,
        open(cluster.mount() / "file", "ab", buffering=0) as file,
        ThreadPoolExecutor(2) as executor,
    ):
        file.write(b"old")
        with block_writes(cluster):
            append = executor.submit(file.write, content)
            time.sleep(1)  # An earlier read would not have to revoke a stream with a write.
            assert executor.submit(read_file, reader, "/file").result(timeout=30) == b"old"
            assert not append.done()
        assert append.result(timeout=60) == size
        assert read_file(reader, "/file") == b"old" + content


def test_cancelled_write_fails_once_the_pool_is_full(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    start_with_one_small_node(cluster)
    with (
        Client(cluster.config_path) as reader,
        Client(cluster.config_path) as writer,
        writer.open_raw("/file", os.O_CREAT | os.O_WRONLY) as file,
        ThreadPoolExecutor(2) as executor,
    ):
        with block_writes(cluster):
            append = executor.submit(file.append, bytes(MIB))
            time.sleep(1)
            assert executor.submit(read_file, reader, "/file").result(timeout=30) == b""
            cluster.run("node", "lost", "storage-1")
            error = append.exception(timeout=60)
            assert isinstance(error, OSError) and error.errno == errno.ENOSPC
        assert read_file(reader, "/file") == b""


def test_write_of_a_killed_caller_does_not_follow_a_truncation(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    start_with_one_small_node(cluster)
    path = cluster.mount() / "file"
    with Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        assert try_write_file(client, "/file", b"old")
        with block_writes(cluster):
            writer = subprocess.Popen(["sh", "-c", 'echo late >> "$0"', path])
            time.sleep(2)
            writer.kill()
            writer.wait(timeout=30)
            executor.submit(client.open_raw, "/file", os.O_WRONLY | os.O_TRUNC).result(30).close()
        time.sleep(2)  # A repeated write would apply meanwhile.
        assert read_file(client, "/file") == b""


def test_write_that_fills_a_node_waits_for_a_down_node(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    start_with_one_small_node(cluster)
    with Client(cluster.config_path) as client, ThreadPoolExecutor(8) as executor:
        cluster.kill_nodes("storage-1")
        try:
            paths = [f"/{index}" for index in range(64)]  # They exceed the small node.
            writes = [executor.submit(try_write_file, client, p, bytes(MIB // 2)) for p in paths]
            wait_until(lambda: has_problem(cluster, "node_full"), "storage-0 is full")
            time.sleep(1)
        finally:
            cluster.start_nodes("storage-1")
        assert all(write.result() for write in writes)
