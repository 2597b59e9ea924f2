"""The libraries resolve paths as Linux does."""

import errno
import itertools
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from epochfs import Client
from harness import Cluster

NAMES = ["file", "directory", "file_link", "directory_link", "dangling_link", "missing"]
PATHS = ["", *NAMES, *(f"{name}/" for name in NAMES)]


def run_in_new_tree(module: Any, root: str, operation: str, paths: tuple[str, ...]) -> object:
    """Return the error and the resulting names. `module` is `os` or a Client."""
    module.mkdir(root)
    module.mkdir(f"{root}/directory")
    open_file: Callable[..., Any] = getattr(module, "open") if module is not os else open
    open_file(f"{root}/file", "x").close()
    for target in ("file", "directory", "dangling"):
        module.symlink(target, f"{root}/{target}_link")
    error_name = None
    try:
        getattr(module, operation)(*(path and f"{root}/{path}" for path in paths))
    except OSError as error:
        error_name = errno.errorcode[error.errno or 0]
    return error_name, sorted(module.listdir(root))


@pytest.mark.parametrize(
    "operation", ["stat", "listdir", "mkdir", "rmdir", "unlink", "symlink", "link", "rename"]
)
def test_results_equal_those_of_a_local_file_system(
    shared_cluster: Cluster, tmp_path: Path, operation: str
) -> None:
    sources = {"symlink": ["file"], "link": ["file"], "rename": PATHS[:3] + PATHS[7:]}
    cases = itertools.product(*([sources[operation]] if operation in sources else []), PATHS)
    expected, actual = {}, {}
    with Client(shared_cluster.config_path) as client:
        for index, paths in enumerate(cases):
            expected[paths] = run_in_new_tree(os, f"{tmp_path}/{index}", operation, paths)
            actual[paths] = run_in_new_tree(client, f"/{operation}{index}", operation, paths)
    assert actual == expected


def test_paths_resolve_while_a_symbolic_link_is_replaced(shared_cluster: Cluster) -> None:
    config_path = shared_cluster.config_path
    with Client(config_path) as writer, Client(config_path) as reader:
        writer.mkdir("/release")
        writer.open("/release/file", "x").close()
        writer.symlink("release", "/current")

        def replace_link() -> None:
            for _ in range(500):
                writer.symlink("release", "/next")
                writer.rename("/next", "/current")

        def resolve_paths() -> None:
            while not replacements.done():
                assert reader.listdir("/current") == ["file"]
                reader.open("/current/file").close()

        with ThreadPoolExecutor() as executor:
            replacements = executor.submit(replace_link)
            resolutions = executor.submit(resolve_paths)
        replacements.result()
        resolutions.result()
