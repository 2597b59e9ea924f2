"""Open wrong answers and errors that FUSE causes. Each test asserts the correct behavior."""

import ctypes
import fcntl
import mmap
import os
import struct
import termios
import time
from contextlib import suppress

import pytest

from harness import Cluster
from harness.io_uring import IORING_OP_WRITE, run_io_uring
from harness.system_calls import get_address, libc, read_with_aio, write_with_aio
from mounts.test_known_issues_kernel_caches import RACE_DURATION_S, Directories, run_race
from mounts.test_mount_create_race import create_and_get_kernel_path
from mounts.test_mount_eviction_caches import CONTENT, evict_with_updated_kernel
from mounts.test_mount_large_writes import MIB
from mounts.test_mount_open_files import repeat_calls


@pytest.mark.xfail(reason="each request is applied separately", raises=AssertionError)
def test_write_before_an_unreadable_page_is_atomic_at_a_quota(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", f"/{first.name}", "--bytes", 2 * MIB)
    with mmap.mmap(-1, 4 * MIB) as buffer, open(first / "file", "wb", 0) as file:
        assert libc.mprotect(ctypes.c_void_p(get_address(buffer) + 3 * MIB), mmap.PAGESIZE, 0) == 0
        with suppress(OSError):
            file.write(buffer)
    assert (second / "file").stat().st_size == 0


# Not strict: no write may fall between the requests of a read.
@pytest.mark.xfail(reason="each request is read separately", raises=AssertionError, strict=False)
def test_large_aio_read_returns_one_version(mounted_directories: Directories) -> None:
    def overwrite_file() -> None:
        for value in b"a", b"b":
            os.pwrite(writer.fileno(), value * size, 0)

    def check_read() -> None:
        assert len(set(read_with_aio(reader.fileno(), size, 0)[::mmap.PAGESIZE])) == 1

    first, second = mounted_directories
    size = 5 * MIB
    (first / "file").write_bytes(bytes(size))
    with open(first / "file", "r+b") as writer, open(second / "file", "rb") as reader:
        run_race(check_read, overwrite_file)


@pytest.mark.xfail(reason="getcwd sends no request", raises=(AssertionError, FileNotFoundError))
def test_getcwd_follows_a_remote_move(
    mounted_directories: Directories, monkeypatch: pytest.MonkeyPatch
) -> None:
    first, second = mounted_directories
    (first / "old").mkdir()
    with monkeypatch.context() as context:
        context.chdir(second / "old")
        (first / "old").rename(first / "new")
        assert os.getcwd() == str(second / "new")


# Not strict: no lookup may overlap a create.
@pytest.mark.xfail(
    reason="the call's path lacks the name", raises=(AssertionError, OSError), strict=False
)
def test_lookup_through_a_symbolic_link_keeps_a_new_file_attached(
    mounted_directories: Directories,
) -> None:
    def check_create() -> None:
        assert create_and_get_kernel_path(path) == path
        path.unlink()

    path, link_path = mounted_directories[0] / "file", mounted_directories[0] / "link"
    link_path.symlink_to(path.name)
    run_race(check_create, *4 * [lambda: os.access(link_path, os.F_OK)])


@pytest.mark.xfail(reason="FIONREAD uses the cached size", raises=AssertionError)
def test_fionread_of_an_evicted_descriptor_is_exact_or_fails(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_bytes(CONTENT)
    with open(mount / "file", "rb", 0) as file:
        file.read(1)
        evict_with_updated_kernel(cluster, mount)
        with suppress(OSError):
            (count,) = struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4)))
            assert count == 2 * len(CONTENT) - 1


@pytest.mark.xfail(reason="the mount cannot read the flags of AIO", raises=InterruptedError)
def test_aio_write_at_a_former_end_succeeds(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as other:
        other.write(b"abc")
        with open(os.open(second / "file", os.O_WRONLY), "wb", 0) as file:
            other.write(b"def")
            assert write_with_aio(file.fileno(), b"X", 3) == 1


@pytest.mark.xfail(reason="the mount cannot find the call's buffers", raises=OSError)
def test_large_buffered_io_uring_write_succeeds(mounted_directories: Directories) -> None:
    with open(mounted_directories[0] / "file", "wb", 0) as file:
        assert run_io_uring(IORING_OP_WRITE, 0, file.fileno(), bytearray(3 * MIB), 0) == 3 * MIB


# Not strict: the race is rare.
@pytest.mark.xfail(reason="the kernel restarts a call only once", raises=OSError, strict=False)
def test_setxattr_beside_remote_removals_gives_no_estale(mounted_directories: Directories) -> None:
    def replace_directory() -> None:
        (first / "new").mkdir()
        (first / "new").rename(first / "directory")

    def set_attribute() -> None:
        with suppress(FileNotFoundError):
            os.setxattr(second / "directory", "user.name", b"value")

    first, second = mounted_directories
    run_race(set_attribute, replace_directory)


# Not strict: the mount uses its mount point only briefly.
@pytest.mark.xfail(
    reason="the mount opens the file to update the kernel", raises=AssertionError, strict=False
)
def test_umount_succeeds_beside_remote_changes_of_an_owner(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    def change_owner() -> None:
        for user_id in 1000, 0:
            os.chown(directory, user_id, -1)

    directory = mounted_directories[0]
    deadline = time.monotonic() + RACE_DURATION_S
    with repeat_calls(change_owner):
        while time.monotonic() < deadline:
            mount = shared_cluster.mount()
            (mount / directory.name).stat()
            assert libc.umount(bytes(mount.path)) == 0, os.strerror(ctypes.get_errno())
