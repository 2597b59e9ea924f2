"""A mount answers reads of cached data from a table. Each must be current and atomic."""

import errno
import os
import re
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import pytest

from harness import Cluster, Mount, fetch_url
from harness.waiting import wait_until
from mounts.test_mount_eviction import evict_mount, get_errno

KIB = 1024
MIB = 1024 * KIB
# The mount counts the table's replies in batches of 64.
BATCH_READ_COUNT = 256


@dataclass
class ReadingMount:
    mount: Mount
    metrics_url: str

    def get_metric(self, name: str) -> float:
        return float(re.findall(rf"^epochfs_{name} (.*)", fetch_url(self.metrics_url), re.M)[0])

    def read_until_table_answers(self, descriptor: int, expected: bytes) -> None:
        """Check that each read of the file's first bytes returns `expected`."""

        def read_batch() -> bool:
            reply_count = self.get_metric("mount_table_replies_total")
            for _ in range(BATCH_READ_COUNT):
                assert os.pread(descriptor, len(expected), 0) == expected
            return self.get_metric("mount_table_replies_total") > reply_count

        wait_until(read_batch, "the table answers reads")


@pytest.fixture
def reader(cluster: Cluster) -> ReadingMount:
    address = cluster.get_node("map-0").address.partition(":")[0] + ":19999"
    return ReadingMount(cluster.mount("--metrics-address", address), f"http://{address}/metrics")


def test_read_shows_each_change(cluster: Cluster, reader: ReadingMount) -> None:
    def write_at(path: str, offset: int, data: bytes) -> None:
        with open(path, "r+b", 0) as file:
            os.pwrite(file.fileno(), data, offset)

    changes: list[tuple[Callable[[str], object], bytes]] = [
        (partial(write_at, offset=1, data=b"x"), b"axcd"),
        (partial(write_at, offset=4, data=b"e"), b"axcde"),
        (partial(os.truncate, length=2), b"ax"),
        (partial(os.truncate, length=3), b"ax\0"),
    ]
    for index, writer in enumerate([cluster.mount(), reader.mount]):
        (writer / str(index)).write_bytes(b"abcd")
        with open(reader.mount / str(index), "rb", 0) as file:
            for change, content in changes:
                reader.read_until_table_answers(file.fileno(), b"a")
                change(str(writer / str(index)))
                assert os.pread(file.fileno(), 100, 0) == content
                reader.read_until_table_answers(file.fileno(), b"a")
                assert os.pread(file.fileno(), 100, 0) == content


def test_read_fails_after_an_eviction(cluster: Cluster, reader: ReadingMount) -> None:
    def write_during_pause() -> None:
        instance_ids = set(cluster.list_instance_ids(reader.mount.path))
        reader.mount.pause()
        try:
            (writer / "file").write_bytes(b"new")  # Waits for the end of the reader's lease.
        finally:
            reader.mount.resume()
        # The lease ends before the map has the eviction. A read in between must be current.
        try:
            assert os.pread(file.fileno(), 3, 0) == b"new"
        except OSError as error:
            assert error.errno == errno.EIO
        wait_until(
            lambda: set(cluster.list_instance_ids(reader.mount.path)) - instance_ids,
            "the client has rejoined",
        )

    def evict_by_command() -> None:
        evict_mount(cluster, reader.mount)

    writer = cluster.mount()
    for evict_reader in (evict_by_command, write_during_pause):
        (writer / "file").write_bytes(b"old")
        with open(reader.mount / "file", "rb", 0) as file:
            reader.read_until_table_answers(file.fileno(), b"old")
            evict_reader()
            assert get_errno(partial(os.pread, file.fileno(), 3, 0)) == errno.EIO


def test_concurrent_reads_are_current_and_atomic(cluster: Cluster, reader: ReadingMount) -> None:
    file_size = 3 * MIB
    stopped = threading.Event()
    written_value = 0

    def read_repeatedly(size: int) -> None:
        with open(reader.mount / "file", "rb", 0) as file:
            while not stopped.is_set():
                min_value = written_value
                data = os.pread(file.fileno(), size, 0)
                assert data[0] >= min_value and data == data[:1] * size

    path = cluster.mount() / "file"
    path.write_bytes(bytes(file_size))
    with ThreadPoolExecutor() as executor, open(reader.mount / "file", "rb", 0) as own_file:
        sizes = [4 * KIB, 128 * KIB, 800 * KIB, MIB + 1, file_size]
        reads = [executor.submit(read_repeatedly, size) for size in sizes]
        try:
            for value in range(1, 11):
                with open(path, "r+b", 0) as file:
                    assert file.write(bytes([value]) * file_size) == file_size
                written_value = value
                reader.read_until_table_answers(own_file.fileno(), bytes([value]))
        finally:
            stopped.set()
    for read in reads:
        read.result()


def test_sequential_reads_are_counted_and_fetched_once(
    cluster: Cluster, reader: ReadingMount
) -> None:
    content = os.urandom(40 * MIB + 1)  # More than the cache keeps on the heap.
    (cluster.mount() / "file").write_bytes(content)
    for call_size in (5000, 128 * KIB, 64 * KIB):
        with open(reader.mount / "file", "rb", 0) as file:
            assert b"".join(iter(partial(file.read, call_size), b"")) == content
    expected_bytes = pytest.approx(3 * len(content), rel=1e-5)
    wait_until(lambda: reader.get_metric("client_read_bytes_total") == expected_bytes, "the count")
    assert reader.get_metric("client_fetched_bytes_total") < 1.1 * len(content)
