"""Locks, page grants and directory leases hold while a mount queues and reorders requests."""

import fcntl
import mmap
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.kernel import requires_shared_mappings

Directories = tuple[Path, Path]
ROUND_COUNT = 50
THREAD_COUNT = 400  # More than RequestQueue::kMaxRunningCost.
READER_SCRIPT = """
import os, sys, threading
descriptor = os.open(sys.argv[1], os.O_RDONLY)
def read_repeatedly():
    while True:
        os.pread(descriptor, 4096, 0)
for _ in range(8):
    threading.Thread(target=read_repeatedly, daemon=True).start()
os.write(1, b"reading\\n")
sys.stdin.read()
os._exit(0)
"""


@pytest.fixture
def busy_directories(mounted_directories: Directories) -> Iterator[Directories]:
    """`mounted_directories`, while other processes read from both mounts without a pause."""
    (mounted_directories[0] / "load").write_bytes(bytes(4096))
    with ExitStack() as stack:
        for directory in 2 * mounted_directories:
            command = [sys.executable, "-c", READER_SCRIPT, str(directory / "load")]
            reader = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(reader)
            assert reader.stdout is not None and reader.stdout.readline()
        yield mounted_directories


def test_lock_is_free_once_its_close_has_returned(busy_directories: Directories) -> None:
    for directory in 4 * ROUND_COUNT * busy_directories:
        with open(directory / "file", "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_holder_proceeds_beside_its_process_waiters(mounted_directories: Directories) -> None:
    path = mounted_directories[0] / "file"
    files_opened = threading.Barrier(THREAD_COUNT + 1)

    def read_under_lock(_: int) -> bytes:
        with open(path, "rb") as file:
            files_opened.wait()
            fcntl.flock(file, fcntl.LOCK_SH)
            return file.read()

    with ThreadPoolExecutor(THREAD_COUNT) as executor, open(path, "wb", 0) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        contents = executor.map(read_under_lock, range(THREAD_COUNT))
        files_opened.wait()
        for _ in range(ROUND_COUNT):
            holder.write(b"x")
    assert set(contents) == {b"x" * ROUND_COUNT}


@requires_shared_mappings
def test_page_transfers_keep_each_store(busy_directories: Directories) -> None:
    (busy_directories[0] / "counter").write_bytes(bytes(1))
    with ExitStack() as stack:
        files = [stack.enter_context(open(path / "counter", "r+b")) for path in busy_directories]
        mappings = [stack.enter_context(mmap.mmap(file.fileno(), 0)) for file in files]
        for count, mapping in enumerate(ROUND_COUNT * mappings):
            assert mapping[0] == count
            mapping[0] = count + 1


def test_renamed_directory_leaves_no_cached_path(busy_directories: Directories) -> None:
    first, second = busy_directories
    (first / "0/child").mkdir(parents=True)
    for index in range(ROUND_COUNT):
        for _ in range(3):  # Only a repeated lookup gets a lease.
            assert (second / f"{index}/child").exists()
        (first / str(index)).rename(first / str(index + 1))
        assert not (second / f"{index}/child").exists()
