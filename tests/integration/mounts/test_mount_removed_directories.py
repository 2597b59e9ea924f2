"""Calls by path on a directory that another client keeps removing and creating."""

import errno
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from epochfs import Client
from harness import Cluster

RACE_DURATION_S = 4
REPLACEMENT_COUNT = 200


@pytest.mark.parametrize(
    "change_attributes",
    [lambda path: os.chmod(path, 0o750), lambda path: os.chown(path, os.getuid(), -1), os.utime],
    ids=["chmod", "chown", "utime"],
)
def test_change_beside_repeated_removals_gives_no_estale(
    shared_cluster: Cluster,
    mounted_directories: tuple[Path, Path],
    change_attributes: Callable[[Path], None],
) -> None:
    def repeat_call(function: Callable[[], None]) -> int:
        success_count = 0
        while time.monotonic() < deadline:
            with suppress(FileNotFoundError, FileExistsError):
                function()
                success_count += 1
        return success_count

    path, library_path = mounted_directories[0] / "a", f"/{mounted_directories[0].name}/a"
    with Client(shared_cluster.config_path) as client, ThreadPoolExecutor(12) as executor:
        client.mkdir(library_path)
        functions: list[Callable[[], None]] = [
            lambda: client.mkdir(library_path),
            lambda: client.rmdir(library_path),
            lambda: change_attributes(path),
        ]
        deadline = time.monotonic() + RACE_DURATION_S
        success_counts = list(executor.map(repeat_call, 4 * functions))
    assert sum(success_counts[1::3]) > 0, "no directory was removed"


def test_chmod_beside_repeated_replacements_gives_no_enoent(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    parent = f"/{mounted_directories[0].name}"
    error_numbers = set()
    with Client(shared_cluster.config_path) as client, ThreadPoolExecutor(4) as executor:
        sources = [f"{parent}/{index}" for index in range(REPLACEMENT_COUNT)]
        for path in (f"{parent}/a", *sources):
            client.mkdir(path)
        renames = [executor.submit(client.rename, source, f"{parent}/a") for source in sources]
        while not renames[-1].done():
            try:
                os.chmod(mounted_directories[0] / "a", 0o750)
            except OSError as error:
                error_numbers.add(error.errno)
        for rename in renames:
            rename.result()
    assert error_numbers <= {errno.ESTALE}


def test_chmod_of_removed_directory_by_proc_path_ignores_its_name(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    library_path = f"/{mounted_directories[0].name}/a"
    with Client(shared_cluster.config_path) as client:
        client.mkdir(library_path, 0o700)
        descriptor = os.open(mounted_directories[0] / "a", os.O_PATH)
        try:
            client.rmdir(library_path)
            client.mkdir(library_path, 0o700)
            with pytest.raises(OSError, match="Stale file handle"):
                os.chmod(f"/proc/self/fd/{descriptor}", 0o777)
        finally:
            os.close(descriptor)
        assert client.stat(library_path).mode & 0o777 == 0o700
