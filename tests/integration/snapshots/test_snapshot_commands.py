"""`epochfs snapshot`."""

import os
import re
import shutil
import subprocess
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import pytest

from harness import EPOCHFS, Cluster, Mount, wait_until
from harness.trees import ACL_USER_ID, MIB, create_project, describe_tree

MANUAL = Path(__file__).parents[3] / "docs" / "snapshots.md"


def list_names(cluster: Cluster) -> list[str]:
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list")]


def get_error(cluster: Cluster, *arguments: str) -> str:
    process = cluster.run("snapshot", *arguments, check=False)
    assert process.returncode in (1, 2) and process.stdout == ""
    return process.stderr


def test_create_list_and_delete(
    shared_cluster: Cluster, shared_mounts: tuple[Mount, Mount]
) -> None:
    cluster, mount, name = shared_cluster, shared_mounts[0], 'vor "März" 2027'
    (mount / "retained").write_bytes(bytes(MIB))
    created = cluster.run_json("snapshot", "create", name)
    assert (created["name"], created["state"]) == (name, "complete")
    assert datetime.fromisoformat(created["time"]) <= datetime.now(timezone.utc)
    assert created in cluster.run_json("snapshot", "list")
    assert name in cluster.run("snapshot", "list").stdout
    assert "März" in get_error(cluster, "create", name)

    (mount / "retained").unlink()
    wait_until(
        lambda: any(row["retained_bytes"] >= MIB for row in cluster.run_json("snapshot", "list")),
        "the snapshot retains the removed file",
    )
    cluster.run("snapshot", "delete", name)
    assert name not in os.listdir(mount / ".snapshots")
    assert "März" in get_error(cluster, "delete", name)
    wait_until(lambda: name not in list_names(cluster), "the deletion is finished")


@pytest.mark.parametrize("name", ["", ".", "..", "a/b", "x" * 256, os.fsdecode(b"\xff"), "a\nb"])
def test_invalid_name_is_refused(shared_cluster: Cluster, name: str) -> None:
    assert "name" in get_error(shared_cluster, "create", name).lower()


@pytest.mark.parametrize(
    ("spec", "cause"),
    [
        ("", "SPEC"),
        ("hourly", "INTERVAL=COUNT"),
        ("hourly=-1", "hourly=-1"),
        ("hourly=24,", "INTERVAL=COUNT"),
        ("fortnightly=2", "fortnightly"),
        ("daily=1,daily=2", "daily"),
        ("daily=0", "daily"),
        ("hourly=2000,daily=2000", "limit"),
    ],
)
def test_invalid_schedule_is_refused(shared_cluster: Cluster, spec: str, cause: str) -> None:
    assert cause in get_error(shared_cluster, "schedule", spec)
    assert "Schedule: none" in shared_cluster.run("snapshot", "list").stdout


def test_schedule_takes_snapshots(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    assert cluster.run_json("snapshot", "schedule", "Hourly=24, daily=7") == {
        "counts": {"hourly": 24, "daily": 7},
        "expire_when_full": False,
    }
    assert "Schedule: hourly=24,daily=7\n" in cluster.run("snapshot", "list").stdout

    def has_both_snapshots() -> bool:
        rows = cluster.run_json("snapshot", "list")
        intervals = {row["schedule"] for row in rows if row["state"] == "complete"}
        return intervals >= {"hourly", "daily"}

    wait_until(has_both_snapshots, "each rule has a snapshot")
    cluster.run("snapshot", "schedule", "none")
    assert has_both_snapshots()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_owner_excludes_a_directory_with_the_client_key(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    directory = mounted_directories[0]
    (directory / "file").touch()
    assert "not a directory" in get_error(shared_cluster, "exclude", f"{directory.name}/file")
    assert "does not exist" in get_error(shared_cluster, "exclude", "missing")
    assert "working directory" in get_error(shared_cluster, "exclude", ".")
    config_path = shared_cluster.create_key("excluder")
    subprocess.run(["chown", "-R", str(ACL_USER_ID), config_path.parent], check=True)
    command = [str(EPOCHFS), "snapshot", "exclude", directory.name, f"--config={config_path}"]
    assert subprocess.run(command, user=ACL_USER_ID).returncode == 1
    os.chown(directory, ACL_USER_ID, -1)
    assert subprocess.run(command, user=ACL_USER_ID).returncode == 0


def run_backup_script(cluster: Cluster, source: Path, backup: Path, before_rsync: str = "") -> int:
    """Run the manual's script, whose rsync first runs `before_rsync`, and return its exit code."""
    (script,) = re.findall(r"```sh\n(#!/bin/sh\n.*?)```", MANUAL.read_text(), re.DOTALL)
    (backup.parent / "rsync").write_text(f'#!/bin/sh\n{before_rsync}\nexec /usr/bin/rsync "$@"\n')
    (backup.parent / "rsync").chmod(0o755)
    environment = os.environ | {
        "PATH": f"{backup.parent}:{EPOCHFS.parent}:{os.environ['PATH']}",
        "EPOCHFS_CONFIG": str(cluster.config_path),
        "STATE_DIRECTORY": str(backup.parent / "state"),
    }
    # A shell cannot trap a signal that it inherits as ignored, like SIGINT in a background job.
    command: list[str | Path] = ["env", "--default-signal", "sh", "-c", script, "sh"]
    command += [source, backup]
    return subprocess.run(command, env=environment, start_new_session=True).returncode


def describe_backup(backup: Path) -> dict[str, Any]:
    """Omit the script's marker."""
    entries = describe_tree(backup).items()
    return {path: value for path, value in entries if not path.startswith(".epochfs-backup-")}


def write_version(path: Path, content: str) -> None:
    path.parent.mkdir(exist_ok=True)
    path.write_text(content)
    os.utime(path, (500_000_000, 500_000_000))


def test_backup_script_of_the_manual(
    shared_cluster: Cluster, shared_mounts: tuple[Mount, Mount], tmp_path: Path
) -> None:
    source, backup = shared_mounts[0] / "backup-source", tmp_path / "backup"
    create_project(source)
    for removed_name in "notes.txt", "empty":
        expected = describe_tree(source)
        # The live tree changes, as under a running job.
        assert run_backup_script(shared_cluster, source, backup, f"date >> {source}/log") == 0
        assert describe_backup(backup) == expected != describe_tree(source)
        (source / removed_name).unlink()
    assert not (source / ".snapshots").exists()


def test_backup_script_transfers_exactly_the_changed_files(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path
) -> None:
    source, backup = mounted_directories[0], tmp_path / "backup"
    for index, name in enumerate(["#file\n", "old/file", "new/file", "type/file", "unchanged"]):
        write_version(source / name, f"1.0.{index}")
    assert run_backup_script(shared_cluster, source, backup) == 0
    inode = (backup / "unchanged").stat().st_ino
    write_version(source / "#file\n", "2.0.0")
    shutil.rmtree(source / "type")
    write_version(source / "type", "2.0.1")
    (source / "old").rename(source / "temporary")
    (source / "new").rename(source / "old")
    (source / "temporary").rename(source / "new")

    assert run_backup_script(shared_cluster, source, backup, "exit 1") != 0
    for _ in range(2):
        assert run_backup_script(shared_cluster, source, backup) == 0
        assert describe_backup(backup) == describe_tree(source)
        assert (backup / "unchanged").stat().st_ino == inode


def test_backup_script_updates_each_of_two_alternating_disks(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path
) -> None:
    source, backup = mounted_directories[0], tmp_path / "backup"
    write_version(source / "unchanged", "1.0")
    inodes: dict[str, int] = {}
    for disk_name, version in ("first", "1.0"), ("second", "2.0"), ("first", ""), ("second", ""):
        if version:
            write_version(source / "file", version)
        (tmp_path / disk_name).mkdir(exist_ok=True)
        (tmp_path / disk_name).rename(backup)
        assert run_backup_script(shared_cluster, source, backup) == 0
        assert describe_backup(backup) == describe_tree(source)
        inode = (backup / "unchanged").stat().st_ino
        assert inodes.setdefault(disk_name, inode) == inode
        backup.rename(tmp_path / disk_name)


def test_backup_script_updates_a_destination_that_was_rolled_back(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path
) -> None:
    source, backup = mounted_directories[0], tmp_path / "backup"
    for version in "1.0", "2.0":
        write_version(source / "file", version)
        assert run_backup_script(shared_cluster, source, backup) == 0
        subprocess.run(["cp", "-al", backup, tmp_path / version], check=True)
    shutil.rmtree(backup)
    (tmp_path / "1.0").rename(backup)
    assert run_backup_script(shared_cluster, source, backup) == 0
    assert describe_backup(backup) == describe_tree(source)


def test_signal_to_the_backup_scripts_group_ends_no_snapshot_command(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path
) -> None:
    """The servers would complete that snapshot after the script's attempt to delete it."""
    (tmp_path / "epochfs").write_text(
        f'#!/bin/sh\nkill -TERM 0\n{EPOCHFS} "$@" && echo "$2" >> {tmp_path}/commands\n'
    )
    (tmp_path / "epochfs").chmod(0o755)
    (tmp_path / "commands").touch()
    names = list_names(shared_cluster)
    assert run_backup_script(shared_cluster, mounted_directories[0], tmp_path / "backup") != 0
    assert (tmp_path / "commands").read_text().split() == ["create", "delete"]
    assert list_names(shared_cluster) == names


def test_backup_script_deletes_before_it_copies(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path
) -> None:
    source, backup = mounted_directories[0], tmp_path / "backup"
    (source / "old").write_text("content")
    assert run_backup_script(shared_cluster, source, backup) == 0
    (source / "old").rename(source / "new")
    fail_if_both_exist = f"if [ -e {backup}/old -a -e {backup}/new ]; then exit 11; fi"
    assert run_backup_script(shared_cluster, source, backup, fail_if_both_exist) == 0
    assert describe_backup(backup) == describe_tree(source)


@pytest.mark.parametrize("signal", ["HUP", "INT", "TERM"])
def test_interrupted_backup_script_deletes_its_snapshot(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path, signal: str
) -> None:
    names = list_names(shared_cluster)
    source, backup = mounted_directories[0], tmp_path / "backup"
    assert run_backup_script(shared_cluster, source, backup, f"kill -{signal} $PPID") != 0
    assert list_names(shared_cluster) == names


def test_backup_script_refuses_the_owners_substitute_for_its_snapshot(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path
) -> None:
    source, backup = mounted_directories[0], tmp_path / "backup"
    (source / "empty").mkdir()
    (source / ".snapshots").symlink_to("empty/.snapshots")
    backup.mkdir()
    (backup / "results").touch()
    assert run_backup_script(shared_cluster, source, backup) != 0
    assert os.listdir(backup) == ["results"]


def test_create_names_a_users_entry_that_hides_the_snapshots(cluster: Cluster) -> None:
    entry = cluster.mount() / ".snapshots"
    entry.mkdir()
    os.chown(entry, ACL_USER_ID, -1)
    assert f"/.snapshots of uid={ACL_USER_ID}" in get_error(cluster, "create", "backup")
    entry.rename(entry.with_name("renamed"))
    cluster.run("snapshot", "create", "backup")
    assert os.listdir(entry) == ["backup"]
