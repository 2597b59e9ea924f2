"""A mount keeps its kernel current while more files grow than it has worker threads."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event

import pytest

from harness import Cluster
from harness.kernel import requires_shared_mappings

FILE_COUNT = 150
APPEND_COUNT = 30
RECORD = b"A" * 700


@pytest.mark.long_scenario
@requires_shared_mappings
def test_appended_bytes_are_readable_and_keep_their_stores(cluster: Cluster) -> None:
    def copy_tail(descriptor: int, size: int) -> int:
        with open(os.memfd_create("copy"), "wb") as copy:
            return os.sendfile(copy.fileno(), descriptor, max(size - len(RECORD), 0), 1 << 20)

    def follow_file(index: int) -> None:
        with open(second / str(index), "rb") as file:
            while not is_finished.wait(0.001):
                copy_tail(file.fileno(), sizes[index])

    def append_records(index: int) -> None:
        is_mapped = index % 10 == 0
        with open(first / str(index), "ab", 0) as writer:
            with open(second / str(index), "r+b" if is_mapped else "rb") as reader:
                for _ in range(APPEND_COUNT):
                    sizes[index] += writer.write(RECORD)
                    assert copy_tail(reader.fileno(), sizes[index]) == len(RECORD)
                    if is_mapped:
                        with mmap.mmap(reader.fileno(), 0) as mapping:
                            mapping[-1] = ord("B")
                            mapping.flush()
        assert (first / str(index)).read_bytes().count(b"B") == is_mapped * APPEND_COUNT

    first, second = cluster.mount(), cluster.mount()
    sizes, is_finished = [0] * FILE_COUNT, Event()
    for index in range(FILE_COUNT):
        (first / str(index)).touch()
    with ThreadPoolExecutor(2 * FILE_COUNT) as executor, ExitStack() as stack:
        followers = executor.map(follow_file, range(FILE_COUNT))
        stack.callback(is_finished.set)
        list(executor.map(append_records, range(FILE_COUNT)))
    list(followers)  # Raises their errors.
