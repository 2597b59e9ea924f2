"""The kernel caches a file's attributes briefly, yet every call sees the latest change."""

import os
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

FILE_COUNT = 150


@pytest.mark.parametrize("open_flags", [None, os.O_RDONLY, os.O_PATH])
def test_stat_sees_a_change_directly_after_a_lookup(
    mounted_directories: tuple[Path, Path], open_flags: int | None
) -> None:
    first, second = mounted_directories
    for index in range(FILE_COUNT):
        os.mknod(first / str(index), 0o600)
        path = second / str(index)
        descriptor = None if open_flags is None else os.open(path, open_flags)
        assert path.stat().st_size == 0
        os.truncate(first / str(index), 1)
        assert os.stat(path if descriptor is None else descriptor).st_size == 1
        if descriptor is not None:
            os.close(descriptor)


def test_concurrent_lookups_never_return_an_older_size(
    mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    # Only a file's first change finds its attributes cached, so each file changes once.
    for index in range(FILE_COUNT + 1):
        os.mknod(first / str(index), 0o600)
    changed_count = 0

    def change_files() -> None:
        nonlocal changed_count
        for index in range(FILE_COUNT):
            os.truncate(first / str(index), 1)
            changed_count += 1

    def check_sizes(is_finished: Callable[[], bool]) -> None:
        while not is_finished():
            index = changed_count
            (second / str(index)).stat()
            if changed_count > index:
                assert (second / str(index)).stat().st_size == 1

    with ThreadPoolExecutor(7) as executor:
        changer = executor.submit(change_files)
        checkers = [executor.submit(check_sizes, changer.done) for _ in range(6)]
        for future in [changer, *checkers]:
            future.result()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs requires root")
@pytest.mark.parametrize("prefix", [[], ["unshare", "--mount"]], ids=["host", "container"])
def test_stat_through_a_link_on_a_submount_has_the_current_link_count(
    mounted_directories: tuple[Path, Path], prefix: list[str]
) -> None:
    script = """
import os, subprocess, sys
first, second = sys.argv[1:]
submount = f"{first}/sub mount"
os.mkdir(submount)
os.stat(submount)  # The mount reads the table of mount points before its change.
subprocess.run(["mount", "-t", "tmpfs", "none", submount], check=True)
try:
    os.symlink(first, f"{submount}/absolute")
    os.symlink("..", f"{submount}/relative")
    os.chdir(submount)
    for index, path in enumerate(5 * [f"{submount}/absolute", f"{submount}/relative", "relative"]):
        for _ in range(5):
            os.stat(path)
        os.mkdir(f"{second}/{index}")
        assert os.stat(path).st_nlink == os.stat(second).st_nlink, path
finally:
    subprocess.run(["umount", "--lazy", submount], check=True)
"""
    subprocess.run([*prefix, sys.executable, "-c", script, *mounted_directories], check=True)
