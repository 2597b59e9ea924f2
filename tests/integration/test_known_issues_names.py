"""Open bugs of names and hard links. See journal/open-limits-of-names.md."""

import errno
import os
from contextlib import suppress

import pytest

from harness import Cluster
from harness.quota import get_quota
from harness.system_calls import RENAME_NOREPLACE, renameat2
from test_known_issues_kernel_caches import Directories, run_race
from test_mount_eviction import get_errno


@pytest.mark.xfail(reason="the kernel restarts a call only once", strict=False)
def test_create_succeeds_beside_a_changing_symbolic_link(mounted_directories: Directories) -> None:
    def replace_name_with_link() -> None:
        with suppress(FileExistsError):
            (first / "name").symlink_to("target")
        (first / "name").unlink(missing_ok=True)

    def open_name() -> None:
        os.close(os.open(second / "name", os.O_WRONLY | os.O_CREAT))

    first, second = mounted_directories
    (first / "target").touch()
    for _ in range(10):
        run_race(open_name, replace_name_with_link, replace_name_with_link)


@pytest.mark.xfail(reason="the kernel answers from two separate lookups", strict=False)
def test_rename_noreplace_without_a_source_gives_enoent(mounted_directories: Directories) -> None:
    """Only one of the names exists at any time, so no moment explains EEXIST."""

    def move_back_and_forth() -> None:
        for source, destination in ("a", "b"), ("b", "a"):
            with suppress(FileNotFoundError):
                (first / source).rename(first / destination)

    def check_rename() -> None:
        error_number = get_errno(lambda: renameat2(second / "a", second / "b", RENAME_NOREPLACE))
        assert error_number in (None, errno.ENOENT)

    first, second = mounted_directories
    (first / "a").touch()
    for _ in range(5):
        run_race(check_rename, move_back_and_forth)


@pytest.mark.xfail(reason="an inode has one quota", raises=AssertionError, strict=True)
def test_older_hard_link_counts_in_both_quotas(cluster: Cluster) -> None:
    mount = cluster.mount()
    directories = [mount / "first", mount / "second"]
    for directory in directories:
        directory.mkdir()
    (directories[0] / "file").touch()
    os.link(directories[0] / "file", directories[1] / "file")
    for directory in directories:
        cluster.run("quota", "set", f"/{directory.name}", "--bytes", "1MiB")
    assert [get_quota(cluster, directory)["used_files"] for directory in directories] == [1, 1]
