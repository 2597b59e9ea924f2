"""A `copy-tree` that exits with 0 is exact, whatever the destination had before."""

import os
import random
import re
import shutil
import stat
import subprocess
import time
from pathlib import Path

import pytest

from harness import EPOCHFS, Cluster, wait_until
from harness.acl import ACCESS_ACL, DEFAULT_ACL, encode_user_acl, read_acls
from harness.tree_commands import USER_ID, assert_is_copy, copy_tree, group_hard_links
from harness.trees import MIB, create_project, describe_tree

FIXED_TIMES = (500_000_000, 500_000_000)

Directories = tuple[Path, Path]


def write_with_fixed_times(path: Path, content: bytes) -> None:
    path.write_bytes(content)
    os.utime(path, FIXED_TIMES)


def change_tree_randomly(root: Path, generator: random.Random) -> None:
    """Every file keeps the same size and mtime, and no name is removed."""
    directories = sorted(root.iterdir())
    file, other_file = generator.sample(sorted(root.glob("*/*")), 2)
    temporary_path = root / "temporary"
    match generator.randrange(7):
        case 0:
            write_with_fixed_times(file, generator.randbytes(8))
        case 1:
            shutil.copy2(file, temporary_path)
            temporary_path.rename(file)
        case 2:
            file.unlink()
            os.link(other_file, file)
        case 3:
            os.chown(file, generator.choice([0, USER_ID]), USER_ID)
            file.chmod(generator.randrange(0o10000))
        case 4:
            os.setxattr(file, "user.origin", generator.randbytes(4))
        case 5:
            os.setxattr(file, ACCESS_ACL, encode_user_acl([USER_ID], generator.randrange(8)))
        case 6:  # The files keep their ctimes.
            first, second = generator.sample(directories, 2)
            first.rename(temporary_path)
            second.rename(first)
            temporary_path.rename(second)


def describe_without_link_counts(root: Path) -> dict[str, object]:
    return {
        path: (status[:3], status[4:], rest)
        for path, (status, *rest) in describe_tree(root).items()
    }


@pytest.mark.parametrize("seed", range(4))
def test_repeated_copy_equals_cp_and_changes_no_linked_backup(
    local_directory: Path, mounted_directories: Directories, seed: int
) -> None:
    generator = random.Random(seed)
    source, destination = local_directory / "source", mounted_directories[0] / "copy"
    for index in range(9):
        (source / str(index // 3)).mkdir(parents=True, exist_ok=True)
        write_with_fixed_times(source / str(index // 3) / str(index % 3), generator.randbytes(8))
    backups = {}
    for index in range(8):
        expected = local_directory / f"expected-{index}"
        subprocess.run(["cp", "-a", source, expected], check=True)
        subprocess.run(["cp", "-al", source, local_directory / f"links-{index}"], check=True)

        copy_tree(source, destination)

        assert describe_without_link_counts(destination) == describe_without_link_counts(expected)
        assert group_hard_links(destination) == group_hard_links(expected)
        if generator.random() < 0.5:
            backup = mounted_directories[0] / f"backup-{index}"
            subprocess.run(["cp", "-al", destination, backup], check=True)
            backups[backup] = describe_without_link_counts(backup)
        for _ in range(5):
            change_tree_randomly(source, generator)
    assert {backup: describe_without_link_counts(backup) for backup in backups} == backups


def test_separated_hard_link_is_separated_in_the_copy(local_directory: Path) -> None:
    source, destination = local_directory / "source", local_directory / "copy"
    source.mkdir()
    (source / "first").write_text("content")
    os.link(source / "first", source / "second")
    copy_tree(source, destination)
    (source / "second").unlink()
    shutil.copy2(source / "first", source / "second")
    subprocess.run(["cp", "-al", source, local_directory / "links"], check=True)

    copy_tree(source, destination)

    assert not (destination / "first").samefile(destination / "second")


def test_changed_mode_does_not_reach_a_link_outside_the_copy(local_directory: Path) -> None:
    source, destination = local_directory / "source", local_directory / "copy"
    source.touch(0o644)
    copy_tree(source, destination)
    for path in (source, destination):
        os.link(path, path.with_suffix(".link"))
    source.chmod(0o600)

    copy_tree(source, destination)

    assert stat.S_IMODE(destination.stat().st_mode) == 0o600
    assert stat.S_IMODE(destination.with_suffix(".link").stat().st_mode) == 0o644


def test_restore_replaces_a_file_with_equal_size_and_mtime(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    project = mounted_directories[0]
    for content in (b"1.0.1", b"1.0.2"):
        with open(project / "version", "wb") as file:
            os.pwrite(file.fileno(), content, 1 << 40)  # The comparison must skip the hole.
        os.utime(project / "version", FIXED_TIMES)
        shared_cluster.run("snapshot", "create", content.decode())

    copy_tree(project / ".snapshots" / "1.0.1", project)

    with open(project / "version", "rb") as restored_file:
        assert os.pread(restored_file.fileno(), 10, 1 << 40) == b"1.0.1"


def test_repeated_copy_reads_only_files_that_have_changed(
    local_directory: Path, mounted_directories: Directories, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TMPDIR", str(local_directory))
    source, destination = mounted_directories[0] / "source", mounted_directories[0] / "copy"
    source.touch()
    os.truncate(source, 100 * MIB)
    with open(source, "r+b") as file:
        file.write(os.urandom(4 * MIB))
    wait_until(lambda: time.time() > source.stat().st_ctime + 3, "the ctime is 3 s old")

    def count_read_bytes() -> int:
        command = '"$0" copy-tree "$1" "$2" >/dev/null && grep rchar /proc/$$/io'
        output = subprocess.check_output(["sh", "-c", command, EPOCHFS, source, destination])
        return int(output.split()[1])

    copy_tree(source, destination)
    assert count_read_bytes() < MIB
    (log_path,) = local_directory.iterdir()
    log_path.unlink()
    assert count_read_bytes() > 8 * MIB
    assert count_read_bytes() < MIB
    with open(destination, "r+b") as file:
        file.write(b"changed")
    shutil.copystat(source, destination)
    copy_tree(source, destination)
    assert_is_copy(source, destination)


def test_migration_of_the_manual_keeps_the_permissions_of_the_group_directory(
    local_directory: Path, mounted_directories: Directories
) -> None:
    manual = (Path(__file__).parents[3] / "docs" / "sharing.md").read_text()
    (script,) = re.findall(r"```sh\n(epochfs copy-tree .*?)```", manual, re.DOTALL)
    script = script.replace("/old", str(local_directory))
    script = script.replace("/mnt/lab/groups", str(mounted_directories[0]))
    group_directory = mounted_directories[0] / "genomics"
    group_directory.mkdir()
    os.chown(group_directory, 0, USER_ID)
    group_directory.chmod(0o2770)
    os.setxattr(group_directory, DEFAULT_ACL, encode_user_acl([USER_ID], 7))
    expected_acls = read_acls(group_directory)
    create_project(local_directory / "genomics")

    environment = os.environ | {"PATH": f"{EPOCHFS.parent}:{os.environ['PATH']}"}
    subprocess.run(["sh", "-ec", script], env=environment, check=True)

    status = group_directory.stat()
    assert (status.st_gid, stat.S_IMODE(status.st_mode)) == (USER_ID, 0o2770)
    assert read_acls(group_directory) == expected_acls
    assert_is_copy(local_directory / "genomics", group_directory / "data")
