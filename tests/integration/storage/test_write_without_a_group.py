"""A write waits for a limited time while no data group is writable."""

import errno
import os
import re
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from typing import Any

import pytest

from checker.faults import has_problem, interrupt_nodes
from epochfs import Client
from harness import Cluster, wait_until
from storage.test_space_reclamation import MIB, read_file, try_write_file

MAX_STALL_S = 15  # UsageAfterOutageTest checks it in virtual time.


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


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_write_and_read_end_during_the_outage(unstarted_cluster: Cluster, fault: str) -> None:
    cluster = unstarted_cluster
    start_with_one_small_node(cluster)
    with (
        Client(cluster.config_path) as reader,
        open(cluster.mount() / "file", "ab", buffering=0) as file,
        ThreadPoolExecutor(2) as executor,
    ):
        file.write(b"acknowledged")
        while not has_problem(cluster, "node_full"):
            assert try_write_file(reader, f"/{os.urandom(8).hex()}", bytes(MIB))
        with interrupt_nodes(cluster, fault, ["storage-1"]):
            write = executor.submit(file.write, bytes(8 * MIB))
            time.sleep(1)  # An earlier read would not have to revoke a stream with a write.
            read = executor.submit(read_file, reader, "/file")
            calls: list[Future[Any]] = [write, read]
            pending_calls = wait(calls, timeout=2 * MAX_STALL_S).not_done
            problems = cluster.get_status()["problems"]
        assert not pending_calls
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            write.result()
        assert read.result() == read_file(reader, "/file") == b"acknowledged"
        assert any(p["code"] == "pool_full" and "storage-1" in p["message"] for p in problems)
        wait_until(lambda: try_write_file(reader, "/new", b"x"), "the pool has space again")


def test_waiting_write_fails_once_the_pool_is_full(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    start_with_one_small_node(cluster)
    with Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        with block_writes(cluster):
            write = executor.submit(try_write_file, client, "/file", bytes(MIB))
            time.sleep(1)
            assert not write.done()
            cluster.run("node", "lost", "storage-1")
            assert not write.result(timeout=60)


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
