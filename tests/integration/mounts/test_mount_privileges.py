"""A mount changes nothing for a caller that it cannot inspect."""

import errno
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.kernel import SUPPORTS_SHARED_MAPPINGS
from harness.mount import WITHOUT_PTRACE
from harness.waiting import DEFAULT_TIMEOUT_S
from mounts.test_mount_killed_callers import append_beside_a_suppressed_signal

Directories = tuple[Path, Path]

STORE_SCRIPT = """
import mmap, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[:3] = b"new"
    mapping.flush()
"""


def read_last_mount_log(cluster: Cluster) -> str:
    paths = cluster.log_directory.glob("mount-*.log")
    return max(paths, key=lambda path: int(path.stem.removeprefix("mount-"))).read_text()


@pytest.mark.parametrize(
    "command_prefix, expected_text",
    [
        ("setpriv --bounding-set=-sys_admin", "needs CAP_SYS_ADMIN in"),
        ("setpriv --bounding-set=-sys_ptrace", "needs CAP_SYS_PTRACE in"),
        ("setpriv --bounding-set=-dac_read_search", "needs CAP_DAC_READ_SEARCH in"),
        ("unshare --map-root-user --mount", "host's user namespace; mount with sudo"),
        ("unshare --pid --kill-child", "the /proc of its own PID namespace"),
    ],
    ids=["sys_admin", "sys_ptrace", "dac_read_search", "user_namespace", "foreign_proc"],
)
@pytest.mark.parametrize("options", [[], ["-o", "ro,rw"]], ids=["default", "rw"])
def test_writable_mount_without_privileges_is_refused(
    shared_cluster: Cluster, command_prefix: str, expected_text: str, options: list[str]
) -> None:
    missing_config = ["--config", str(shared_cluster.directory / "missing.toml")]
    arguments = ["mount", str(shared_cluster.client_directory), *missing_config, *options]
    process = shared_cluster.spawn(*arguments, command_prefix=command_prefix.split())
    assert process.wait(DEFAULT_TIMEOUT_S) == 1
    log = read_last_mount_log(shared_cluster)
    assert expected_text in log
    assert "-o ro" in log


def test_unprivileged_mount_stays_read_only_after_a_remount(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    (mounted_directories[0] / "file").write_text("old")
    mount = shared_cluster.mount("-o", "ro", command_prefix=WITHOUT_PTRACE)
    path = mount / mounted_directories[0].name / "file"
    subprocess.run(["mount", "--internal-only", "-o", "remount,rw", mount.path], check=True)
    changes: list[Callable[[], object]] = [path.unlink, lambda: path.open("r+")]
    for change in changes:
        with pytest.raises(PermissionError):
            change()
    assert path.read_text() == "old"
    assert "mount it again with sudo" in read_last_mount_log(shared_cluster)


@pytest.fixture
def namespace_mount(shared_cluster: Cluster, tmp_path: Path) -> Iterator[tuple[int, Path]]:
    """The process id and the mount point of a mount with its own PID and mount namespaces."""
    command_prefix = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    process = shared_cluster.spawn("mount", tmp_path, command_prefix=command_prefix)
    task_directory = Path(f"/proc/{process.pid}/task/{process.pid}")
    try:
        wait_until(lambda: f" {tmp_path} " in (task_directory / "mounts").read_text(), "it mounts")
        yield int((task_directory / "children").read_text()), tmp_path
    finally:
        process.kill()


def test_caller_outside_the_pid_namespace_opens_and_changes_nothing(
    shared_cluster: Cluster, mounted_directories: Directories, namespace_mount: tuple[int, Path]
) -> None:
    process_id, mount_point = namespace_mount
    (mounted_directories[0] / "file").write_text("old")
    directory = Path(f"/proc/{process_id}/root{mount_point}") / mounted_directories[0].name
    path, new_path = directory / "file", directory / "new"
    calls: list[Callable[[], object]] = [
        path.read_text,
        path.unlink,
        new_path.mkdir,
        lambda: new_path.open("x"),
        lambda: new_path.hardlink_to(path),
        lambda: path.rename(new_path),
        lambda: path.chmod(0o600),
        lambda: os.truncate(path, 0),
        lambda: os.setxattr(path, "user.name", b"value"),
    ]
    for call in calls:
        with pytest.raises(OSError) as error:
            call()
        assert error.value.errno == errno.EACCES
    assert os.listdir(mounted_directories[0]) == os.listdir(directory) == ["file"]
    assert (mounted_directories[0] / "file").read_text() == "old"
    assert read_last_mount_log(shared_cluster).count("outside the PID namespace") == 1


@pytest.mark.skipif(not SUPPORTS_SHARED_MAPPINGS, reason="needs shared mappings")
def test_caller_inside_the_pid_namespace_writes_back_its_stores(
    mounted_directories: Directories, namespace_mount: tuple[int, Path]
) -> None:
    """A writeback has the thread id 0 too."""
    process_id, mount_point = namespace_mount
    (mounted_directories[0] / "file").write_text("old")
    path = mount_point / mounted_directories[0].name / "file"
    command = ["nsenter", f"--target={process_id}", "--pid", "--mount", sys.executable]
    subprocess.run([*command, "-c", STORE_SCRIPT, path], check=True, timeout=DEFAULT_TIMEOUT_S)
    assert (mounted_directories[0] / "file").read_text() == "new"


def test_signal_that_a_debugger_outside_the_pid_namespace_suppresses_repeats_no_append(
    shared_cluster: Cluster, namespace_mount: tuple[int, Path]
) -> None:
    process_id, mount_point = namespace_mount
    path = Path(f"/proc/{process_id}/root{mount_point}/log")
    append_beside_a_suppressed_signal(shared_cluster, path, f"/proc/{process_id}/ns/pid")
    assert (shared_cluster.mount() / "log").read_bytes() == b"record;"
