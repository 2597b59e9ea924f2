"""Calls by path that give ESTALE beside two remote changes of the name.

See journal/chmod-beside-two-removals.md. Not strict: the race may not occur within its duration.
"""

import errno
import os
from collections.abc import Callable
from contextlib import suppress
from itertools import count

import pytest

from epochfs import Client
from harness import Cluster
from test_known_issues_kernel_caches import Directories, run_race

THREAD_COUNT = 4


def assert_no_estale(function: Callable[[], None]) -> None:
    try:
        function()
    except OSError as error:
        assert error.errno != errno.ESTALE
        if error.errno != errno.ENOENT:
            raise


@pytest.mark.xfail(reason="the kernel restarts a call only once", strict=False)
def test_setxattr_beside_repeated_removals_gives_no_estale(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    def recreate_directory() -> None:
        with suppress(FileExistsError):
            client.mkdir(library_path)
        with suppress(FileNotFoundError):
            client.rmdir(library_path)

    path, library_path = mounted_directories[0] / "a", f"/{mounted_directories[0].name}/a"
    with Client(shared_cluster.config_path) as client:
        run_race(
            lambda: assert_no_estale(lambda: os.setxattr(path, "user.key", b"value")),
            *THREAD_COUNT * [recreate_directory],
        )


@pytest.mark.xfail(reason="the kernel restarts a call only once", strict=False)
def test_chmod_beside_repeated_replacements_gives_no_estale(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    def replace_directory() -> None:
        source = f"{parent}/{next(indexes)}"
        client.mkdir(source)
        client.rename(source, f"{parent}/a")

    parent, indexes = f"/{mounted_directories[0].name}", count()
    with Client(shared_cluster.config_path) as client:
        client.mkdir(f"{parent}/a")
        run_race(
            lambda: assert_no_estale(lambda: os.chmod(mounted_directories[0] / "a", 0o750)),
            *THREAD_COUNT * [replace_directory],
        )
