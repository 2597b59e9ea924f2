"""Calls by path on a directory that another client keeps removing and creating."""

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


@pytest.mark.xfail(reason="the kernel restarts a call only once", raises=OSError, strict=False)
def test_chmod_beside_repeated_removals_gives_no_estale(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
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
        functions: list[Callable[[], None]] = [
            lambda: client.mkdir(library_path),
            lambda: client.rmdir(library_path),
            lambda: os.chmod(path, 0o750),
        ]
        deadline = time.monotonic() + RACE_DURATION_S
        success_counts = list(executor.map(repeat_call, 4 * functions))
    assert sum(success_counts[1::3]) > 0, "no directory was removed"
