"""Open bugs of calls that the kernel splits. See journal/caller-access.md."""

import mmap
import os
import subprocess
import time
from contextlib import suppress

import pytest

from harness import Cluster
from harness.io_uring import IORING_OP_WRITE_FIXED, Ring, Submission
from harness.program import DeferredCommand
from mounts import test_mount_loop_devices
from mounts.test_known_issues_kernel_caches import Directories, run_race
from mounts.test_mount_io_uring import open_file
from mounts.test_mount_large_writes import MIB
from mounts.test_mount_loop_devices import LOSETUP

requires_loop_devices = test_mount_loop_devices.pytestmark


@requires_loop_devices
# Not strict: the kernel chooses the size of the device's requests.
@pytest.mark.xfail(reason="each request is applied separately", raises=AssertionError, strict=False)
def test_large_write_of_a_loop_device_is_atomic(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    image_path = mounted_directories[0] / "image"
    size = MIB + MIB // 4  # The default limit of one request to a block device.
    with open(image_path, "wb") as image:
        image.truncate(size)
    shared_cluster.run("quota", "set", image_path.parent.name, "--bytes", MIB + MIB // 8)
    command = [LOSETUP, "--find", "--show", "--direct-io=on", str(image_path)]
    device = subprocess.check_output(command, text=True).strip()
    detach = DeferredCommand(LOSETUP, "-d", device)
    try:
        with (
            open(os.open(device, os.O_WRONLY | os.O_DIRECT), "wb", 0) as file,
            mmap.mmap(-1, size) as buffer,
            suppress(OSError),
        ):
            buffer[:] = b"x" * size
            file.write(buffer)
    finally:
        detach.run()
    assert image_path.read_bytes().count(b"x") in (0, size)


# Not strict: no read may fall between the requests of a write.
@pytest.mark.xfail(reason="later requests correct the copy", raises=AssertionError, strict=False)
def test_write_of_a_registered_buffer_with_replaced_pages_is_atomic(
    mounted_directories: Directories,
) -> None:
    def check_read() -> None:
        assert os.pread(reader.fileno(), 1, size - 1) == b"x"

    path, size = mounted_directories[0] / "file", 4 * MIB
    path.write_bytes(b"x" * size)
    with (
        open_file(path, os.O_DIRECT) as writer,
        open(path, "rb") as reader,
        mmap.mmap(-1, size, mmap.MAP_PRIVATE) as buffer,
        memoryview(buffer) as data,
        Ring(entry_count=1) as ring,
    ):
        data[:] = b"x" * size
        ring.register_buffer(data)
        buffer.madvise(mmap.MADV_DONTNEED, size - MIB, MIB)
        write = Submission(IORING_OP_WRITE_FIXED, 0, writer.fileno(), data, 0)
        run_race(check_read, lambda: ring.run([write]))


# Not strict: no write may fall between the requests of a read.
@pytest.mark.xfail(reason="each request is read separately", raises=AssertionError, strict=False)
def test_large_read_is_atomic_if_its_descriptor_is_replaced(
    mounted_directories: Directories,
) -> None:
    def overwrite_file() -> None:
        for value in b"a", b"b":
            os.pwrite(writer.fileno(), value * size, 0)

    def check_read() -> None:
        with open(second / "file", "rb", 0) as file:
            os.dup2(file.fileno(), reader.fileno(), inheritable=False)
        assert len(set(reader.read(size)[::mmap.PAGESIZE])) <= 1

    def replace_descriptor() -> None:
        os.dup2(null_file.fileno(), reader.fileno(), inheritable=False)
        time.sleep(0.002)

    first, second = mounted_directories
    size = 5 * MIB
    (first / "file").write_bytes(bytes(size))
    with (
        open(first / "file", "r+b") as writer,
        open(os.devnull, "rb", 0) as reader,
        open(os.devnull, "rb", 0) as null_file,
    ):
        run_race(check_read, overwrite_file, replace_descriptor)
