"""Renames are atomic to other clients, although the kernel splits each call into requests."""

import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness.waiting import DEFAULT_TIMEOUT_S


@pytest.mark.parametrize(("create_entry", "entry_count"), [(Path.touch, 500), (Path.mkdir, 40)])
def test_one_of_two_concurrent_renames_succeeds(
    mounted_directories: tuple[Path, Path], create_entry: Callable[[Path], None], entry_count: int
) -> None:
    for index in range(entry_count):
        create_entry(mounted_directories[0] / f"{index}.new")
    barrier = threading.Barrier(len(mounted_directories), timeout=DEFAULT_TIMEOUT_S)

    def claim_files(directory: Path) -> list[int]:
        claimed_indexes = []
        for index in range(entry_count):
            barrier.wait()
            if directory == mounted_directories[1]:
                for _ in range(index % 8):  # Varies the offset between the two renames.
                    (directory / "missing").exists()
            with suppress(FileNotFoundError):
                (directory / f"{index}.new").rename(directory / f"{index}.claimed")
                claimed_indexes.append(index)
        return claimed_indexes

    with ThreadPoolExecutor() as executor:
        first_indexes, second_indexes = executor.map(claim_files, mounted_directories)
    assert len(first_indexes) + len(second_indexes) == entry_count
    assert set(first_indexes).isdisjoint(second_indexes)


def test_open_never_fails_while_the_name_is_replaced(
    mounted_directories: tuple[Path, Path]
) -> None:
    writer_directory, reader_directory = mounted_directories
    (writer_directory / "current").touch()
    next_paths = [writer_directory / f"next-{index}" for index in range(300)]
    for path in next_paths:
        path.touch()

    def replace_file() -> None:
        for path in next_paths:
            path.rename(writer_directory / "current")

    def open_until_last_replacement() -> None:
        while not replacement.done():
            # Opening for writing needs the shard, which widens the race with the lookup.
            os.close(os.open(reader_directory / "current", os.O_RDWR))

    with ThreadPoolExecutor(5) as executor:
        replacement = executor.submit(replace_file)
        openers = [executor.submit(open_until_last_replacement) for _ in range(4)]
        for future in [replacement, *openers]:
            future.result()


def test_path_resolves_after_several_components_were_renamed(
    mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    (second / "a/b/c").mkdir(parents=True)
    (second / "a/b/c/file").write_text("data")
    for source, target in [("a", "x"), ("x/b", "x/y"), ("x/y/c", "x/y/z")]:
        (first / source).rename(first / target)
    assert (second / "x/y/z/file").read_text() == "data"


def test_mkdir_finds_a_directory_that_another_client_renamed(
    mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    (second / "old").mkdir()
    (first / "old").rename(first / "new")
    with pytest.raises(FileExistsError):
        os.mkdir(second / "new")
