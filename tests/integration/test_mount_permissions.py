"""Other users on a mount that root made."""

import os
import shutil
import stat
import subprocess
import sys
from pathlib import Path

import pytest

Directories = tuple[Path, Path]
USER_ID = 61001
PROJECT_GROUP_ID = 61100

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")


def succeeds_as_user(command: str, directory: Path, group_ids: tuple[int, ...] = ()) -> bool:
    process = subprocess.run(
        ["sh", "-c", command], cwd=directory, user=USER_ID, group=USER_ID, extra_groups=group_ids
    )
    return process.returncode == 0


def test_supplementary_group_and_setgid_directory(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    os.chown(first, 0, PROJECT_GROUP_ID)
    first.chmod(0o2775)
    assert not succeeds_as_user("mkdir output", second)
    assert succeeds_as_user("mkdir output && echo x > output/file", second, (PROJECT_GROUP_ID,))
    attributes = (first / "output" / "file").stat()
    assert (attributes.st_uid, attributes.st_gid) == (USER_ID, PROJECT_GROUP_ID)


def test_directory_chmod_applies_at_once_on_other_mounts(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    assert succeeds_as_user("test -e file", second)
    first.chmod(0o700)
    assert not succeeds_as_user("test -e file", second)


def test_sticky_directory_protects_files_of_others(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    first.chmod(0o1777)
    (first / "foreign").touch()
    assert succeeds_as_user("touch own && rm own", second)
    assert not succeeds_as_user("rm -f foreign", second)


def test_execution_needs_no_read_permission(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    shutil.copy("/bin/true", first / "program")
    (first / "program").chmod(0o711)
    assert succeeds_as_user("./program", second)
    assert not succeeds_as_user("cat program", second)


@pytest.mark.parametrize(
    "command",
    [
        "echo x >> file",
        ": > file",
        "truncate -s 1 file",
        "fallocate --punch-hole --length 1 file",
        "/usr/bin/python3 -c 'import os; os.copy_file_range(0, 1, 1, 0, 1)' <file 1<>file",
    ],
)
def test_content_change_clears_set_id_bits(mounted_directories: Directories, command: str) -> None:
    first, second = mounted_directories
    (first / "file").write_text("content")
    (first / "file").chmod(0o6777)
    assert succeeds_as_user(command, second)
    assert stat.S_IMODE((first / "file").stat().st_mode) == 0o777


def test_call_by_descriptor_uses_a_group_that_was_just_gained(
    mounted_directories: Directories
) -> None:
    script = f"""
import os
descriptor = os.open("file", os.O_RDONLY)
for group_id in range({PROJECT_GROUP_ID}, {PROJECT_GROUP_ID} + 5):
    os.setgroups([group_id])
    os.seteuid({USER_ID})
    os.fchown(descriptor, -1, group_id)
    os.seteuid(0)
"""
    path = mounted_directories[0] / "file"
    path.touch()
    os.chown(path, USER_ID, USER_ID)
    subprocess.run([sys.executable, "-c", script], cwd=path.parent, check=True)
    assert path.stat().st_gid == PROJECT_GROUP_ID + 4
