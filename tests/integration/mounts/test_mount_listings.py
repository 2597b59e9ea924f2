"""Listings of names whose hashes are equal, and by many streams at once."""

import mmap
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster
from harness.sanitizers import read_sanitizers

# XXH3 ignores the 8 bytes that follow the first 8 bytes of its secret.
COLLIDING_PREFIX = bytes.fromhex("b8fe6c3923a44bbe")
# More than one reply to the kernel holds.
FILE_COUNT = 1200


@pytest.mark.parametrize("should_stat", [False, True])
def test_listing_has_every_name_with_an_equal_hash(
    mounted_directories: tuple[Path, Path], should_stat: bool
) -> None:
    names = [
        os.fsdecode(COLLIDING_PREFIX + b"%08d-sample-0001.txt" % index)
        for index in range(FILE_COUNT)
    ]
    for name in names:
        os.mknod(mounted_directories[0] / name)
    listed_names = []
    with os.scandir(mounted_directories[1]) as entries:
        for entry in entries:
            listed_names.append(entry.name)
            if should_stat:
                entry.stat()
    assert sorted(listed_names) == names


def test_open_directories_take_bounded_memory(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    """Each stream's entries take 0.6 MiB."""
    mount = shared_cluster.mount()
    directory = mount / mounted_directories[0].name
    names = [f"{index:0255}" for index in range(2000)]
    for name in names:
        os.mknod(directory / name)

    def read_resident_size() -> int:
        return int(Path(f"/proc/{mount.process.pid}/statm").read_text().split()[1]) * mmap.PAGESIZE

    initial_size = read_resident_size()
    with ExitStack() as stack:
        streams = [stack.enter_context(os.scandir(directory)) for _ in range(800)]
        first_names = [next(stream).name for stream in streams]
        if not read_sanitizers():  # They retain freed memory.
            assert read_resident_size() - initial_size < 300 << 20
        assert sorted([first_names[0], *(entry.name for entry in streams[0])]) == names
