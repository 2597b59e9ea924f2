"""Open bugs in which the kernel answers without the mount; see journal/kernel-exceptions.md."""

import os
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster
from harness.waiting import DEFAULT_TIMEOUT_S
from mounts.test_mount_open_files import read_with_sendfile, repeat_calls

Directories = tuple[Path, Path]
RACE_DURATION_S = 3


def run_race(
    check: Callable[[], None],
    *background_calls: Callable[[], object],
    duration_s: float = RACE_DURATION_S,
) -> None:
    """Repeat `check` until it fails, or for `duration_s`."""
    deadline = time.monotonic() + duration_s
    with repeat_calls(*background_calls):
        while time.monotonic() < deadline:
            check()


@pytest.mark.xfail(reason="no reply can set the file position", raises=AssertionError)
def test_position_follows_an_append_beside_remote_appends(mounted_directories: Directories) -> None:
    def check_position() -> None:
        file.write(b"own")
        assert os.pread(file.fileno(), 3, file.tell() - 3) == b"own"

    first, second = mounted_directories
    with open(first / "file", "ab", 0) as other, open(second / "file", "a+b", 0) as file:
        run_race(check_position, lambda: other.write(b"remote"), duration_s=DEFAULT_TIMEOUT_S)


# Not strict: the race is rare.
@pytest.mark.xfail(
    reason="stat returns the cached size during a truncation", raises=AssertionError, strict=False
)
def test_stat_beside_an_own_truncation_includes_a_visible_append(
    mounted_directories: Directories
) -> None:
    def check_size() -> None:
        before = os.fstat(other.fileno())
        own_size = os.fstat(file.fileno()).st_size
        after = os.fstat(other.fileno())
        assert own_size == before.st_size or before.st_ctime_ns != after.st_ctime_ns

    first, second = mounted_directories
    with open(first / "file", "ab", 0) as other, open(second / "file", "wb", 0) as file:
        changes = (lambda: other.write(b"x"), lambda: file.truncate(0))
        run_race(check_size, *changes)


@pytest.mark.xfail(reason="a commit precedes the kernels' update", raises=AssertionError)
def test_copy_is_not_older_than_another_clients_read(cluster: Cluster) -> None:
    def check_copy() -> None:
        size = third.stat().st_size
        assert size == 0 or read_with_sendfile(reader.fileno(), 1, size - 1)

    first, second, third = (cluster.mount() / "file" for _ in range(3))
    with open(first, "ab", 0) as writer, open(second, "rb", 0) as reader:
        run_race(check_copy, lambda: writer.write(b"x"), duration_s=DEFAULT_TIMEOUT_S)
