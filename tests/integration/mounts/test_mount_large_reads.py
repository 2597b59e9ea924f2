"""A read that the kernel splits into several requests is atomic."""

import ctypes
import mmap
import os
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.system_calls import get_address, read_with_aio
from mounts.test_mount_large_writes import MIB, Directories

WRITE_COUNT = 30
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the mount needs ptrace access")


def read_from_the_start(descriptor: int, size: int) -> bytes:
    os.lseek(descriptor, 0, os.SEEK_SET)
    return os.read(descriptor, size)


def read_into_vector(descriptor: int, size: int) -> bytes:
    buffers = [bytearray(5), bytearray(size - 5)]
    count = os.preadv(descriptor, buffers, 0)
    return b"".join(buffers)[:count]


READ_CALLS: dict[str, Callable[[int, int], bytes]] = {
    "read": read_from_the_start,
    "pread": lambda descriptor, size: os.pread(descriptor, size, 0),
    "preadv": read_into_vector,
}


@pytest.mark.parametrize("read", READ_CALLS.values(), ids=READ_CALLS)
@pytest.mark.parametrize("size", [2 * MIB, 5 * MIB + 1])
def test_read_beside_overwrites_returns_one_version(
    mounted_directories: Directories, read: Callable[[int, int], bytes], size: int
) -> None:
    def overwrite_file() -> None:
        for value in range(1, WRITE_COUNT + 1):
            os.pwrite(writer.fileno(), bytes([value]) * size, 0)

    first, second = mounted_directories
    (first / "file").write_bytes(bytes(size))
    with open(first / "file", "r+b") as writer, open(second / "file", "rb") as reader:
        with ThreadPoolExecutor(1) as executor:
            writes = executor.submit(overwrite_file)
            while not writes.done():
                data = read(reader.fileno(), size)
                assert data.count(data[0]) == size
        writes.result()
        assert read(reader.fileno(), size).count(WRITE_COUNT) == size


def test_aio_read_beside_overwrites_returns_successive_versions(
    mounted_directories: Directories,
) -> None:
    def overwrite_file() -> None:
        for value in range(1, WRITE_COUNT + 1):
            os.pwrite(writer.fileno(), bytes([value]) * size, 0)

    first, second = mounted_directories
    size, last_version = 5 * MIB + 1, 0
    (first / "file").write_bytes(bytes(size))
    with open(first / "file", "r+b") as writer, open(second / "file", "rb") as reader:
        with ThreadPoolExecutor(1) as executor:
            writes = executor.submit(overwrite_file)
            while last_version < WRITE_COUNT and not (writes.done() and writes.exception()):
                versions = [last_version, *read_with_aio(reader.fileno(), size, 0)[::4096]]
                assert versions == sorted(versions)
                last_version = versions[-1]
        writes.result()


@pytest.mark.parametrize("call_name", READ_CALLS)
@pytest.mark.parametrize("buffer_size", [MIB, 3 * MIB + 7, 300 * MIB])
def test_each_call_returns_the_current_content(
    mounted_directories: Directories, call_name: str, buffer_size: int
) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    with open(second / "file", "rb") as file:
        for size in (5 * MIB, 10, MIB, 2 * MIB, 3 * MIB + 7):
            data = random.Random(size).randbytes(size)
            (first / "file").write_bytes(data)
            result = READ_CALLS[call_name](file.fileno(), buffer_size)
            assert hash(result) == hash(data[:buffer_size])


def test_call_after_an_incomplete_one_returns_the_current_content(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"a" * (8 * MIB))
    with mmap.mmap(-1, 4 * MIB) as buffer, open(second / "file", "rb", buffering=0) as file:
        address = ctypes.c_void_p(get_address(buffer) + 2 * MIB)
        assert ctypes.CDLL(None).mprotect(address, mmap.PAGESIZE, 0) == 0
        assert file.readinto(buffer) == 2 * MIB
        (first / "file").write_bytes(b"b" * (8 * MIB))
        assert file.readinto(buffer) == 2 * MIB
        assert buffer[: 2 * MIB].count(b"b") == 2 * MIB
