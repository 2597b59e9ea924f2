"""The kernel probe, and the features that an old kernel lacks."""

import errno
import mmap
import os
import stat
from pathlib import Path

import pytest

from harness import Cluster, Mount
from harness.kernel import SUPPORTS_SHARED_MAPPINGS


def test_probe_removes_its_file_and_mount(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.mount(environment={"TMPDIR": str(tmp_path)})
    assert not list(tmp_path.iterdir())
    assert str(tmp_path) not in Path("/proc/self/mounts").read_text()


def test_probe_works_without_root(shared_cluster: Cluster) -> None:
    if os.geteuid() != 0 or not os.stat("/dev/fuse").st_mode & stat.S_IWOTH:
        pytest.skip("requires root, and a /dev/fuse that every user can open")
    user_id, path = 65534, shared_cluster.directory / "user-mount"
    path.mkdir()
    for owned_path in (path, shared_cluster.key_directory, *shared_cluster.key_directory.iterdir()):
        os.chown(owned_path, user_id, user_id)
    prefix = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
    mount = Mount(path, shared_cluster.spawn("mount", path, "-o", "ro", command_prefix=prefix))
    try:
        mount.wait_until_mounted()
    finally:
        mount.kill()


def test_unwritable_temporary_directory_is_reported(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    environment = {"TMPDIR": str(shared_cluster.mount("-o", "ro").path)}
    process = shared_cluster.run("mount", "-d", tmp_path, check=False, environment=environment)
    assert process.returncode == 1
    assert "needs a writable TMPDIR" in process.stderr


@pytest.mark.parametrize("access", [mmap.ACCESS_READ, mmap.ACCESS_WRITE], ids=["read", "write"])
def test_shared_mapping_works_or_the_log_names_the_required_kernel(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], access: int
) -> None:
    with open(mounted_directories[0] / "file", "w+b", 0) as file:
        file.write(b"content")
        if SUPPORTS_SHARED_MAPPINGS:
            with mmap.mmap(file.fileno(), 0, access=access) as mapping:
                assert mapping[:] == b"content"
        else:
            with pytest.raises(OSError) as error:
                mmap.mmap(file.fileno(), 0, access=access)
            assert error.value.errno == errno.ENODEV
    log = (shared_cluster.log_directory / "mount-1.log").read_text()
    assert ("needs Linux 6.9" not in log) == SUPPORTS_SHARED_MAPPINGS


def test_private_mapping_leaves_the_file_unchanged(mounted_directories: tuple[Path, Path]) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"old")
    with open(second / "file", "rb") as file:
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
            mapping[:1] = b"O"
            assert mapping[:] == b"Old"
    assert (first / "file").read_bytes() == b"old"
