"""Open bugs of `copy-tree` and of the manual's backup script."""

import os
import subprocess
from pathlib import Path

import pytest

from harness import Cluster
from harness.tree_commands import copy_tree
from mounts.test_known_issues_kernel_caches import Directories
from snapshots.test_snapshot_commands import run_backup_script


@pytest.mark.xfail(reason="it replaces a file that has more names", raises=AssertionError)
def test_repeated_copy_skips_the_files_of_a_linked_version(tmp_path: Path) -> None:
    source, destination = tmp_path / "source", tmp_path / "current"
    source.mkdir()
    (source / "file").write_text("content")
    copy_tree(source, destination)
    subprocess.run(["cp", "-al", destination, tmp_path / "yesterday"], check=True)
    assert copy_tree(source, destination)["unchanged_count"] == 1


@pytest.mark.xfail(reason="its state is keyed only by the path", raises=AssertionError)
def test_backup_script_updates_each_of_two_alternating_disks(
    shared_cluster: Cluster, mounted_directories: Directories, tmp_path: Path
) -> None:
    source, backup = mounted_directories[0], tmp_path / "backup"
    for disk_name, version in ("first", "1.0"), ("second", "2.0"), ("first", None):
        if version:
            (source / "file").write_text(version)
            os.utime(source / "file", (500_000_000, 500_000_000))
        (tmp_path / disk_name).mkdir(exist_ok=True)
        (tmp_path / disk_name).rename(backup)
        if run_backup_script(shared_cluster, source, backup) != 0:
            pytest.fail("the backup script failed")
        backup.rename(tmp_path / disk_name)
    assert (tmp_path / "first/file").read_text() == "2.0"
