"""fallocate on a mount. test_mount_differential.py compares its results with a local directory."""

import errno
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from harness.system_calls import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_ZERO_RANGE,
    fallocate,
    get_cached_size,
)
from mounts.test_mount_permissions import Directories
from quotas.test_quotas import MIB, expect_errno

MODES = [0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_ZERO_RANGE, FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE]


def test_posix_fallocate_keeps_a_concurrent_remote_write(mounted_directories: Directories) -> None:
    """After EOPNOTSUPP, glibc writes a zero to each block beyond the size that it first read."""
    first, second = (directory / "file" for directory in mounted_directories)
    data = b"\1" * MIB
    with open(first, "w+b", 0) as file, open(second, "r+b", 0) as writer:
        with ThreadPoolExecutor() as executor:
            allocation = executor.submit(os.posix_fallocate, file.fileno(), 0, 2 * MIB)
            wait_until(lambda: os.fstat(writer.fileno()).st_size > 0, "the file has grown")
            os.pwrite(writer.fileno(), data, MIB)
            allocation.result()
    assert first.read_bytes()[MIB:].count(0) == 0


def test_allocations_beside_remote_appends_lose_none(mounted_directories: Directories) -> None:
    first, second = (directory / "file" for directory in mounted_directories)
    records = [b"%04d" % index for index in range(200)]
    with open(first, "wb", 0) as file, open(second, "ab", 0) as log:
        with ThreadPoolExecutor() as executor:
            appends = executor.submit(lambda: [log.write(record) for record in records])
            while not appends.done():
                fallocate(file.fileno(), 0, 0, os.fstat(file.fileno()).st_size + 1)
            appends.result()
    assert first.read_bytes().replace(b"\0", b"") == b"".join(records)


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND])
@pytest.mark.parametrize("mode", MODES)
def test_both_kernels_have_the_result_at_the_return(
    mounted_directories: Directories, mode: int, flags: int
) -> None:
    first, second = (directory / "file" for directory in mounted_directories)
    first.write_bytes(b"abcdef")
    expected = b"abc\0\0\0" if mode & FALLOC_FL_ZERO_RANGE else b"abcdef"
    if not mode & FALLOC_FL_KEEP_SIZE:
        expected = expected.ljust(10_003, b"\0")
    with open(os.open(first, flags), "wb", 0) as file, open(second, "rb", 0) as reader:
        with mmap.mmap(reader.fileno(), 6, access=mmap.ACCESS_COPY) as mapping:
            assert mapping[:] == b"abcdef"
            first.chmod(0o400)
            fallocate(file.fileno(), mode, 3, 10_000)
            assert mapping[:] == expected[:6]
        assert get_cached_size(file.fileno()) == get_cached_size(reader.fileno()) == len(expected)
        file.seek(0, os.SEEK_END)
        file.write(b"end")
        assert reader.read() == expected + b"end"


@requires_shared_mappings
def test_extension_keeps_the_stores_to_a_mapping(mounted_directories: Directories) -> None:
    """As a database grows its file."""
    first, second = (directory / "file" for directory in mounted_directories)
    expected = bytearray()
    with open(first, "w+b", 0) as file:
        for index in range(1, 20):
            os.posix_fallocate(file.fileno(), 0, index * 1000)
            expected += bytes([index]) * 1000
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[-1000:] = expected[-1000:]
    assert second.read_bytes() == expected


@pytest.mark.parametrize("mode", MODES)
def test_refusal_has_no_effect(
    shared_cluster: Cluster, mounted_directories: Directories, mode: int
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", 4 * MIB)
    with open(first / "file", "wb", 0) as file:
        file.write(b"x" * MIB)
        with expect_errno(errno.EDQUOT):
            fallocate(file.fileno(), mode, 0, 4 * MIB + 1)
        with expect_errno(errno.ENOSPC):
            fallocate(file.fileno(), mode, 0, 1 << 60)
        assert (second / "file").read_bytes() == b"x" * MIB
        fallocate(file.fileno(), mode, 0, 4 * MIB)
