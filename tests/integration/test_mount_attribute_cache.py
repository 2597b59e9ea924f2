"""The kernel caches a file's attributes briefly, yet every call sees the latest change."""

import os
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
