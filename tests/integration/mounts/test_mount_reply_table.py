"""A mount answers repeated requests from a table, on several threads. No answer may be outdated."""

import itertools
import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import pytest

from harness import Cluster, fetch_url
from harness.waiting import wait_until

OTHER_USER_ID = 65534
STAT_LOOP = """
import os, sys
os.chdir(sys.argv[1])
if os.geteuid() == 0:
    os.setuid(int(sys.argv[2]))
while True:
    for path in sys.argv[3:]:
        os.path.exists(path)
"""
PATHS = ["top", "top/directory", "top/moved"]
PATHS += [f"{directory}/{name}" for directory in PATHS[1:] for name in ("file", "link", "renamed")]


@contextmanager
def run_stat_loops(root: Path) -> Iterator[None]:
    """Keep the rows of PATHS in the table, and the mount's receiver threads active."""
    processes = [
        subprocess.Popen([sys.executable, "-c", STAT_LOOP, root, str(user_id), *PATHS])
        for user_id in (0, 0, OTHER_USER_ID, OTHER_USER_ID)
    ]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def read_state(root: Path) -> dict[str, object]:
    state: dict[str, object] = {}
    for path in PATHS:
        try:
            status = (root / path).stat()
        except FileNotFoundError:
            continue
        values = (status.st_ino, status.st_mode, status.st_nlink, status.st_size)
        state[path] = (values, status.st_mtime_ns, status.st_ctime_ns, os.listxattr(root / path))
    return state


def apply_changes(top: Path) -> Iterator[set[str]]:
    """Yield the files that exist after each change."""
    directory = top / "directory"
    directory.mkdir()
    yield set()
    (directory / "file").write_text("short")
    yield {"directory/file"}
    changes: list[Callable[[], object]] = [
        lambda: (directory / "file").write_text("longer content"),
        lambda: os.truncate(directory / "file", 1),
        lambda: (directory / "file").chmod(0o604),
        lambda: os.setxattr(directory / "file", "user.name", b"value"),
        lambda: directory.chmod(0o705),
        lambda: os.utime(directory, (1, 2)),
    ]
    for change in changes:
        change()
        yield {"directory/file"}
    os.link(directory / "file", directory / "link")
    yield {"directory/file", "directory/link"}
    (directory / "file").rename(directory / "renamed")
    yield {"directory/renamed", "directory/link"}
    (directory / "link").unlink()
    yield {"directory/renamed"}
    directory.rename(top / "moved")
    yield {"moved/renamed"}
    (top / "moved/renamed").unlink()
    (top / "moved").rmdir()
    yield set()


@pytest.mark.parametrize("is_change_local", [False, True])
def test_repeated_calls_show_each_change(cluster: Cluster, is_change_local: bool) -> None:
    def count_table_replies() -> float:
        metrics = fetch_url(f"http://{address}/metrics")
        return float(re.findall(r"^epochfs_mount_table_replies_total (.*)", metrics, re.M)[0])

    def run_round() -> bool:
        for expected_files in apply_changes(writer / "top"):
            states = [read_state(reader.path) for _ in range(3)]
            files = {path.removeprefix("top/") for path in states[0] if path.count("/") == 2}
            assert files == expected_files
            assert states == [read_state(other.path)] * 3
        return count_table_replies() >= 20_000

    address = cluster.get_node("map-0").address.partition(":")[0] + ":19999"
    reader, other = cluster.mount("--metrics-address", address), cluster.mount()
    writer = reader if is_change_local else other
    (writer / "top").mkdir()
    with run_stat_loops(reader.path):
        wait_until(run_round, "the table has answered 20,000 requests")


def read_request_count(address: str, operation: str) -> float:
    pattern = rf'^epochfs_mount_request_seconds_count{{operation="{operation}"}} (.*)'
    return float(re.findall(pattern, fetch_url(f"http://{address}/metrics"), re.M)[0])


@pytest.mark.parametrize("is_change_local", [False, True])
def test_missing_names_of_a_listed_directory_need_no_handler_until_they_exist(
    cluster: Cluster, is_change_local: bool
) -> None:
    def has_listing(directory: Path) -> bool:
        os.listdir(directory)
        start_count = read_request_count(address, "lookup")
        assert not any((directory / f"missing-{next(indexes)}").exists() for _ in range(100))
        return read_request_count(address, "lookup") - start_count < 50

    indexes = itertools.count()
    address = cluster.get_node("map-0").address.partition(":")[0] + ":19999"
    reader, other = cluster.mount("--metrics-address", address), cluster.mount()
    writer = reader if is_change_local else other
    # Each has its own directory, because a shard grants no listing soon after a revocation.
    changes: dict[str, Callable[[Path], object]] = {
        "create": Path.touch,
        "mkdir": Path.mkdir,
        "link": lambda path: os.link(path.with_name("file"), path),
        "rename": lambda path: path.with_name("file").rename(path),
    }
    for name in changes:
        (writer / name).mkdir()
        (writer / name / "file").touch()
    for name, create_entry in changes.items():
        wait_until(partial(has_listing, reader / name), "the table has the listing")
        assert (reader / name / "file").exists()
        with pytest.raises(OSError, match="File name too long"):
            (reader / name / ("x" * 256)).stat()
        create_entry(writer / name / "new")
        assert (reader / name / "new").exists()
