"""Runs `epochfs copy-tree` and `epochfs remove-tree`, and compares their results."""

import json
import os
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import EPOCHFS, run_epochfs
from harness.trees import describe_tree
from harness.waiting import DEFAULT_TIMEOUT_S

USER_ID = 61002
OTHER_USER_ID = 61003


def copy_tree(source: Path | str, destination: Path | str) -> dict[str, Any]:
    return dict(json.loads(run_epochfs("copy-tree", source, destination, "--json").stdout))


def run_as_user(
    *arguments: str | Path, command_prefix: Sequence[str] = ()
) -> subprocess.CompletedProcess[str]:
    # The descriptor lets the user run the program wherever the checkout is.
    with open(EPOCHFS, "rb") as program:
        return subprocess.run(
            [*command_prefix, f"/proc/self/fd/{program.fileno()}", *arguments],
            pass_fds=[program.fileno()],
            user=USER_ID,
            group=USER_ID,
            extra_groups=[],
            capture_output=True,
            text=True,
            timeout=DEFAULT_TIMEOUT_S,
        )


def create_many_files(root: Path, directory_count: int, file_count: int) -> None:
    for directory in (root / f"directory-{index}" for index in range(directory_count)):
        directory.mkdir(parents=True)
        for index in range(file_count):
            (directory / f"file-{index}").write_bytes(os.urandom(5000))
        os.link(root / "directory-0" / "file-0", directory / "link")


def group_hard_links(root: Path) -> set[frozenset[Path]]:
    groups: dict[int, set[Path]] = {}
    for path in root.rglob("*"):
        groups.setdefault(path.lstat().st_ino, set()).add(path.relative_to(root))
    return {frozenset(paths) for paths in groups.values()}


def assert_is_copy(source: Path, destination: Path) -> None:
    assert describe_tree(destination) == describe_tree(source)
    assert group_hard_links(destination) == group_hard_links(source)
