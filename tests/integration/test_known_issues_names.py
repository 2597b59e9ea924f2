"""Open bugs of names and hard links. See journal/open-limits-of-names.md."""

import os
import time

import pytest

from harness import Cluster
from harness.quota import get_quota
from test_known_issues_kernel_caches import Directories
from test_link_counts import check_link_beside_an_unlink


@pytest.mark.xfail(reason="correcting the link count needs the root's lock", strict=False)
def test_link_beside_an_unlink_in_the_root_directory(cluster: Cluster) -> None:
    check_link_beside_an_unlink(cluster, "file")


@pytest.mark.xfail(reason="getcwd sends no request", raises=AssertionError, strict=True)
def test_getcwd_follows_a_remote_move(
    mounted_directories: Directories, monkeypatch: pytest.MonkeyPatch
) -> None:
    first, second = mounted_directories
    (first / "old").mkdir()
    with monkeypatch.context() as context:
        context.chdir(second / "old")
        (first / "old").rename(first / "new")
        assert os.getcwd() == str(second / "new")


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


@pytest.mark.xfail(reason="an O_PATH open sends no request", raises=AssertionError, strict=False)
def test_path_descriptor_has_the_last_size_of_a_removed_file(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    descriptor = os.open(second / "file", os.O_PATH)
    try:
        (first / "file").write_text("data")
        (first / "file").unlink()
        time.sleep(0.5)  # No call shows when the shard deletes the inode.
        assert os.fstat(descriptor).st_size == 4
    finally:
        os.close(descriptor)
