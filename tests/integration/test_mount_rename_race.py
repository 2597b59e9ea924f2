"""Clients can claim a file by renaming it."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness.waiting import DEFAULT_TIMEOUT_S

FILE_COUNT = 500


def test_one_of_two_concurrent_renames_succeeds(mounted_directories: tuple[Path, Path]) -> None:
    for index in range(FILE_COUNT):
        (mounted_directories[0] / f"{index}.new").touch()
    barrier = threading.Barrier(len(mounted_directories), timeout=DEFAULT_TIMEOUT_S)

    def claim_files(directory: Path) -> list[int]:
        claimed_indexes = []
        for index in range(FILE_COUNT):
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
    assert len(first_indexes) + len(second_indexes) == FILE_COUNT
    assert set(first_indexes).isdisjoint(second_indexes)
