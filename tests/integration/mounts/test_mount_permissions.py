"""Other users on a mount that root made."""

import errno
import os
import platform
import shutil
import stat
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from harness.system_calls import libc
from mounts.test_mount_32_bit_writes import build_32_bit_program

Directories = tuple[Path, Path]
USER_ID = 61001
PROJECT_GROUP_ID = 61100
CAPABILITY_NAME = "security.capability"
CAP_NET_RAW_VALUE = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)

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


each_content_change = pytest.mark.parametrize(
    "command",
    [
        "echo x >> file",
        ": > file",
        "truncate -s 1 file",
        "fallocate --punch-hole --length 1 file",
        "/usr/bin/python3 -c 'import os; os.copy_file_range(0, 1, 1, 0, 1)' <file 1<>file",
    ],
)


@each_content_change
def test_content_change_clears_set_id_bits(mounted_directories: Directories, command: str) -> None:
    first, second = mounted_directories
    (first / "file").write_text("content")
    (first / "file").chmod(0o6777)
    assert succeeds_as_user(command, second)
    assert stat.S_IMODE((first / "file").stat().st_mode) == 0o777


def test_truncation_by_a_nonmember_clears_setgid_without_execute_permission(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    (first / "file").write_text("content")
    (first / "file").chmod(0o6666)
    assert succeeds_as_user("""/usr/bin/python3 -c 'import os; os.truncate("file", 3)'""", second)
    attributes = (first / "file").stat()
    assert (stat.S_IMODE(attributes.st_mode), attributes.st_size) == (0o666, 3)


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


@each_content_change
def test_content_change_removes_capabilities(
    mounted_directories: Directories, command: str
) -> None:
    first, second = mounted_directories
    (first / "file").write_text("content")
    (first / "file").chmod(0o777)
    os.setxattr(first / "file", CAPABILITY_NAME, CAP_NET_RAW_VALUE)
    os.setxattr(first / "file", "user.name", b"value")
    assert succeeds_as_user(command, second)
    assert os.listxattr(first / "file") == ["user.name"]


def test_chgrp_by_the_owner_removes_capabilities(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    os.chown(first / "file", USER_ID, USER_ID)
    os.setxattr(first / "file", CAPABILITY_NAME, CAP_NET_RAW_VALUE)
    script = f"import os; os.removexattr('file', '{CAPABILITY_NAME}')"
    assert not succeeds_as_user(f'/usr/bin/python3 -c "{script}"', second)
    assert succeeds_as_user(f"chgrp {PROJECT_GROUP_ID} file", second, (PROJECT_GROUP_ID,))
    assert os.listxattr(first / "file") == []


@pytest.mark.parametrize("mount_index", [0, 1], ids=["other_mount", "same_mount"])
@pytest.mark.parametrize("mode", [0o4755, 0o2744], ids=oct)
def test_write_removes_privileges_that_were_added_after_the_open(
    mounted_directories: Directories, mount_index: int, mode: int
) -> None:
    path = mounted_directories[mount_index] / "file"
    with open(mounted_directories[1] / "file", "wb", buffering=0) as file:
        file.write(b"root")
        path.chmod(mode)
        file.write(b"root")
        os.setxattr(path, CAPABILITY_NAME, CAP_NET_RAW_VALUE)
        file.write(b"root")
        assert (stat.S_IMODE(path.stat().st_mode), os.listxattr(path)) == (mode, [])
        subprocess.check_call(["echo"], stdout=file, user=USER_ID, group=USER_ID, extra_groups=[])
    assert stat.S_IMODE(path.stat().st_mode) == mode & 0o777


@pytest.mark.parametrize("operation", ["write", "truncate", "chown"])
def test_library_removes_capabilities(
    shared_cluster: Cluster, mounted_directories: Directories, operation: str
) -> None:
    path = f"/{mounted_directories[0].name}/file"
    with Client(shared_cluster.config_path) as client, client.open(path, "wb") as file:
        client.setxattr(path, CAPABILITY_NAME, CAP_NET_RAW_VALUE)
        if operation == "write":
            file.write(b"content")
        elif operation == "truncate":
            file.truncate(1)
        else:
            client.chown(path, USER_ID, -1)
    assert os.listxattr(mounted_directories[0] / "file") == []


def test_feed_reports_each_implicit_removal_of_capabilities(cluster: Cluster) -> None:
    with Client(cluster.config_path) as client, client.open_raw(
        "/file", os.O_WRONLY | os.O_CREAT
    ) as file:
        cluster.run("feed", "register", "xattrs")
        changes: list[Callable[[], object]] = [
            lambda: file.write(b"content"),
            lambda: file.truncate(1),
            lambda: client.chown("/file", USER_ID, -1),
        ]
        for change_file in changes:
            client.setxattr("/file", CAPABILITY_NAME, CAP_NET_RAW_VALUE)
            change_file()
            change_file()  # Removes nothing.
        records = cluster.read_feed("xattrs", "--paths", "--type", "xattr")
    assert [
        (record["path"], record["xattr_name"], any(key.startswith("xattr_value") for key in record))
        for record in records
    ] == [("/file", CAPABILITY_NAME, has_value) for has_value in (True, False)] * len(changes)


def test_root_of_a_user_namespace_sets_capabilities(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    if not succeeds_as_user("unshare --map-root-user true", second):
        pytest.skip("user namespaces are unavailable")
    (first / "file").touch()
    os.chown(first / "file", USER_ID, USER_ID)
    value = f"bytes.fromhex('{CAP_NET_RAW_VALUE.hex()}')"
    script = f"import os; os.setxattr('file', '{CAPABILITY_NAME}', {value})"
    assert succeeds_as_user(f'unshare --map-root-user /usr/bin/python3 -c "{script}"', second)
    assert os.listxattr(first / "file") == [CAPABILITY_NAME]


def test_user_creates_a_whiteout_but_no_other_device(mounted_directories: Directories) -> None:
    mounted_directories[0].chmod(0o777)
    assert succeeds_as_user("mknod whiteout c 0 0", mounted_directories[1])
    assert not succeeds_as_user("mknod null c 1 3", mounted_directories[1])


SET_ID_REMOVALS: dict[str, Callable[[int], object]] = {
    "chown": lambda descriptor: os.fchown(descriptor, -1, PROJECT_GROUP_ID),
    "empty_chown": lambda descriptor: os.fchown(descriptor, -1, -1),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 1),
    "copy": lambda descriptor: os.copy_file_range(descriptor, descriptor, 1, 0, 1),
}


@pytest.mark.parametrize("call_name", SET_ID_REMOVALS)
def test_removal_of_set_id_bits_keeps_a_concurrent_chmod(
    mounted_directories: Directories, call_name: str
) -> None:
    path, remote_path = (directory / "file" for directory in mounted_directories)
    path.write_text("content")
    with open(path, "r+b") as file, ThreadPoolExecutor(1) as executor:
        if "chown" not in call_name:
            executor.submit(libc.setfsuid, USER_ID).result()
        remote_path.chmod(0o2777)
        executor.submit(SET_ID_REMOVALS[call_name], file.fileno()).result()
        assert stat.S_IMODE(remote_path.stat().st_mode) == 0o777
        for index in range(100):
            remote_path.chmod(0o2777)
            path.stat()  # The kernel decides by its cached mode.
            removal = executor.submit(SET_ID_REMOVALS[call_name], file.fileno())
            time.sleep(index % 10 * 0.0001)
            remote_path.chmod(0o600)
            removal.result()
            assert stat.S_IMODE(remote_path.stat().st_mode) == 0o600


def test_only_the_owner_clears_set_id_bits_with_an_empty_chown(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    (first / "file").chmod(0o4777)
    command = """/usr/bin/python3 -c 'import os; os.chown("file", -1, -1)'"""
    assert not succeeds_as_user(command, second)
    assert stat.S_IMODE((first / "file").stat().st_mode) == 0o4777


@pytest.mark.parametrize("mode, is_permitted", [(0o4755, False), (0o755, True)])
def test_empty_chown_removes_capabilities_only_if_it_succeeds(
    mounted_directories: Directories, mode: int, is_permitted: bool
) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    (first / "file").chmod(mode)
    os.setxattr(first / "file", CAPABILITY_NAME, CAP_NET_RAW_VALUE)
    command = """/usr/bin/python3 -c 'import os; os.chown("file", -1, -1)'"""
    assert succeeds_as_user(command, second) == is_permitted
    assert os.listxattr(first / "file") == ([] if is_permitted else [CAPABILITY_NAME])


@pytest.mark.parametrize("command", ["truncate --size 1", "fallocate --length 100"])
@pytest.mark.parametrize("capability, expected_mode", [("+fsetid", 0o4755), ("-fsetid", 0o755)])
def test_root_keeps_set_id_bits_only_with_its_capability(
    mounted_directories: Directories, command: str, capability: str, expected_mode: int
) -> None:
    path, remote_path = (directory / "file" for directory in mounted_directories)
    remote_path.write_text("content")
    remote_path.chmod(0o4755)
    os.setxattr(remote_path, CAPABILITY_NAME, CAP_NET_RAW_VALUE)
    subprocess.check_call(["setpriv", f"--bounding-set={capability}", *command.split(), str(path)])
    assert stat.S_IMODE(remote_path.stat().st_mode) == expected_mode


@pytest.mark.parametrize("command", ["truncate --size 1", "fallocate --length 100"])
def test_root_in_a_user_namespace_clears_set_id_bits(
    mounted_directories: Directories, command: str
) -> None:
    path, remote_path = (directory / "file" for directory in mounted_directories)
    remote_path.write_text("content")
    remote_path.chmod(0o6777)
    subprocess.check_call(["unshare", "--map-root-user", *command.split(), str(path)])
    assert stat.S_IMODE(remote_path.stat().st_mode) == 0o777


@pytest.mark.xfail(reason="uid 0 always has the owner's rights", raises=AssertionError)
def test_empty_chown_by_root_without_its_capability_fails(mounted_directories: Directories) -> None:
    path = mounted_directories[0] / "file"
    path.touch()
    os.chown(path, USER_ID, USER_ID)
    path.chmod(0o4777)
    script = f"import os; os.chown({str(path)!r}, -1, -1)"
    subprocess.run(["setpriv", "--bounding-set=-fowner", sys.executable, "-c", script])
    assert stat.S_IMODE(path.stat().st_mode) == 0o4777


@pytest.mark.parametrize("statement", ["os.write(1, b'x')", "os.sendfile(1, 0, 0, 1)"])
@pytest.mark.parametrize("capability, expected_mode", [("+fsetid", 0o6755), ("-fsetid", 0o755)])
def test_write_by_root_keeps_set_id_bits_only_with_its_capability(
    mounted_directories: Directories, statement: str, capability: str, expected_mode: int
) -> None:
    path, remote_path = (directory / "file" for directory in mounted_directories)
    command = ["setpriv", f"--bounding-set={capability}", sys.executable, "-c"]
    with open(path, "wb") as file, open(__file__, "rb") as source:
        remote_path.chmod(0o6755)
        subprocess.run([*command, f"import os; {statement}"], stdin=source, stdout=file, check=True)
    assert (stat.S_IMODE(remote_path.stat().st_mode), path.stat().st_size) == (expected_mode, 1)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="needs x86")
@pytest.mark.parametrize("mode, expected_errno", [(0o4755, errno.EPERM), (0o755, 0)])
def test_32_bit_empty_chown_removes_capabilities_only_if_it_succeeds(
    mounted_directories: Directories, tmp_path: Path, mode: int, expected_errno: int
) -> None:
    first, second = mounted_directories
    shutil.copy(build_32_bit_program(Path(__file__).with_name("chown_32_bit.c"), tmp_path), first)
    (first / "file").touch()
    (first / "file").chmod(mode)
    os.setxattr(first / "file", CAPABILITY_NAME, CAP_NET_RAW_VALUE)
    assert succeeds_as_user(f"./chown_32_bit; [ $? = {expected_errno} ]", second)
    assert os.listxattr(first / "file") == ([CAPABILITY_NAME] if expected_errno else [])
    assert stat.S_IMODE((first / "file").stat().st_mode) == mode


def test_feed_names_the_user_behind_each_side_effect(cluster: Cluster) -> None:
    mount = cluster.mount()
    with Client(cluster.config_path) as client:
        for path in "/truncated", "/setuid", "/capability":
            client.open_raw(path, os.O_WRONLY | os.O_CREAT).close()
            client.chmod(path, 0o4777 if path == "/setuid" else 0o777)
        client.setxattr("/capability", CAPABILITY_NAME, CAP_NET_RAW_VALUE)
    cluster.run("feed", "register", "users")
    with open(mount / "truncated", "r+b"):
        script = """/usr/bin/python3 -c 'import os; os.truncate("truncated", 5)'"""
        assert succeeds_as_user(script, mount.path)
    assert succeeds_as_user("fallocate -l 5 setuid && truncate -s 5 capability", mount.path)

    def read_all_records() -> list[dict[str, object]]:
        records = cluster.read_feed("users", "--paths")
        closed_paths = {record["path"] for record in records if "close_reason" in record}
        return records if closed_paths >= {"/setuid", "/capability"} else []

    records = wait_until(read_all_records, "the closes arrive")
    assert {record["uid"] for record in records} == {USER_ID}
    assert [record["type"] for record in records if record["path"] == "/truncated"] == ["setattr"]
