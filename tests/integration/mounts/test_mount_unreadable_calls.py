"""Calls whose flags the mount cannot read, so that it cannot tell an append from an overwrite."""

import ctypes
import errno
import mmap
import os
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import Mount
from harness.io_uring import IORING_OP_WRITE, IOSQE_ASYNC, Ring, Submission, run_io_uring
from harness.system_calls import (
    IOCB_CMD_PWRITE,
    RWF_NOAPPEND,
    check_result,
    get_address,
    libc,
    run_aio,
    write_with_aio,
)
from mounts.test_mount_delayed_threads import pause_mount

Directories = tuple[Path, Path]

with_and_without_direct_io = pytest.mark.parametrize("open_flags", [0, os.O_DIRECT])


@contextmanager
def open_descriptor(path: Path, flags: int = 0) -> Iterator[int]:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | flags), "wb", 0) as file:
        yield file.fileno()


@with_and_without_direct_io
def test_append_follows_a_remote_append(mounted_directories: Directories, open_flags: int) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as other:
        other.write(b"abc")
        with open_descriptor(second / "file", open_flags) as file:
            other.write(b"def")
            assert write_with_aio(file, b"X", 3, os.RWF_APPEND) == 1
    assert (first / "file").read_bytes() == b"abcdefX"


@with_and_without_direct_io
def test_sequential_overwrites_follow_a_remote_append(
    mounted_directories: Directories, open_flags: int
) -> None:
    first, second = mounted_directories
    with open_descriptor(second / "file", open_flags) as file:
        with open(first / "file", "ab") as other:
            other.write(b"abcdef")
        assert [write_with_aio(file, b"X", offset, 0) for offset in (1, 2, 3)] == [1, 1, 1]
    assert (first / "file").read_bytes() == b"aXXXef"


@with_and_without_direct_io
def test_write_at_an_outdated_end_fails_once(
    mounted_directories: Directories, open_flags: int
) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as other:
        other.write(b"abc")
        with open_descriptor(second / "file", open_flags) as file:
            other.write(b"def")
            mtime_ns = os.fstat(other.fileno()).st_mtime_ns
            with pytest.raises(InterruptedError):
                write_with_aio(file, b"X", 3, 0)
            assert os.fstat(other.fileno()).st_mtime_ns == mtime_ns
            assert (first / "file").read_bytes() == b"abcdef"
            assert write_with_aio(file, b"X", 3, 0) == 1
    assert (first / "file").read_bytes() == b"abcXef"


@with_and_without_direct_io
def test_append_follows_a_remote_truncation(
    mounted_directories: Directories, open_flags: int
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"abcdef")
    with open_descriptor(second / "file", open_flags) as file:
        os.truncate(first / "file", 2)
        write_with_aio(file, b"X", 0, os.RWF_APPEND)
    assert (first / "file").read_bytes() == b"abX"


@with_and_without_direct_io
def test_append_beyond_the_end_is_refused_until_a_stat(
    mounted_directories: Directories, open_flags: int
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"abcdef")
    with open_descriptor(second / "file", open_flags) as file:
        os.truncate(first / "file", 2)
        # Like an append that overlaps the truncation, this write arrives at the former end.
        for write_flags, expected_error in ((0, errno.EINTR), (os.RWF_APPEND, errno.ESTALE)):
            with pytest.raises(OSError) as error:
                write_with_aio(file, b"Y", 6, write_flags)
            assert error.value.errno == expected_error
            assert (first / "file").read_bytes() == b"ab"
        assert os.fstat(file).st_size == 2
        write_with_aio(file, b"X", 0, os.RWF_APPEND)
    assert (first / "file").read_bytes() == b"abX"


@with_and_without_direct_io
def test_appends_beside_a_remote_truncation_leave_no_hole(
    mounted_directories: Directories, open_flags: int
) -> None:
    first, second = mounted_directories
    with open_descriptor(second / "file", open_flags) as file, ThreadPoolExecutor(1) as executor:
        for _ in range(30):
            (first / "file").write_bytes(b"removed\n")
            truncation = executor.submit(os.truncate, first / "file", 0)
            lines, min_line_count = [], 0
            for line_index in range(10):
                line, is_truncated = f"{line_index}\n".encode(), truncation.done()
                try:
                    write_with_aio(file, line, 0, os.RWF_APPEND)
                    lines.append(line)
                    min_line_count += is_truncated
                except OSError as error:
                    assert error.errno in (errno.EINTR, errno.ESTALE)
                    if error.errno == errno.ESTALE:
                        os.fstat(file)
            truncation.result()
            kept_lines = (first / "file").read_bytes().splitlines(keepends=True)
            assert len(kept_lines) >= min_line_count
            assert kept_lines == lines[len(lines) - len(kept_lines):]


def test_descriptor_with_o_append_never_overwrites(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "file", "ab", 0) as other:
        other.write(b"abc")
        with open_descriptor(second / "file", os.O_APPEND) as file:
            other.write(b"def")
            write_with_aio(file, b"X", 0, 0)
            with pytest.raises(OSError) as error:
                write_with_aio(file, b"Y", 0, RWF_NOAPPEND)
            assert error.value.errno == errno.EOPNOTSUPP
    assert (first / "file").read_bytes() == b"abcdefX"


@pytest.mark.parametrize("interface", ["aio", "io_uring", "io_uring_worker"])
def test_rwf_noappend_at_a_former_end_does_not_append(
    mounted_directories: Directories, interface: str
) -> None:
    def write_byte(offset: int, write_flags: int) -> int:
        if interface == "aio":
            return write_with_aio(file, b"X", offset, write_flags)
        flags = IOSQE_ASYNC if interface == "io_uring_worker" else 0
        return run_io_uring(IORING_OP_WRITE, flags, file, bytearray(b"X"), offset, write_flags)

    first, second = mounted_directories
    (first / "file").write_bytes(b"abc")
    with open(first / "file", "ab", 0) as other:
        with open_descriptor(second / "file", os.O_APPEND) as file:
            other.write(b"def")
            with pytest.raises(OSError) as error:
                write_byte(3, RWF_NOAPPEND)
            assert error.value.errno in (errno.EINTR, errno.EOPNOTSUPP)
            assert write_byte(3, 0) == 1
    assert (first / "file").read_bytes() == b"abcdefX"


def test_rwf_noappend_does_not_append_after_the_reuse_of_its_entry(
    shared_mounts: tuple[Mount, Mount], mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"abc")
    with open_descriptor(second / "file", os.O_APPEND) as file, Ring(entry_count=1) as ring:
        with open(first / "file", "ab") as other:
            other.write(b"def")
        append = Submission(IORING_OP_WRITE, IOSQE_ASYNC, file, bytearray(b"X"), 3)
        with pause_mount(shared_mounts[1]):
            ring.submit([append._replace(write_flags=RWF_NOAPPEND)])
            ring.prepare(append)
        assert ring.wait_for_results()[0] in (-errno.EINTR, -errno.EOPNOTSUPP)
    assert (first / "file").read_bytes() == b"abcdef"


@with_and_without_direct_io
def test_sole_writer_gets_no_error(mounted_directories: Directories, open_flags: int) -> None:
    """Another mount changes the size between the opens, and reads during them."""
    first, second = mounted_directories
    generator = random.Random(1)
    for _ in range(10):
        content = bytearray(generator.randbytes(generator.randrange(100)))
        (first / "file").write_bytes(content)
        truncation_flag = generator.choice([0, os.O_TRUNC])
        with open_descriptor(second / "file", open_flags | truncation_flag) as file:
            if truncation_flag:
                content.clear()
            for _ in range(10):
                data = generator.randbytes(generator.randrange(1, 20))
                write_flags = generator.choice([0, 0, os.RWF_APPEND])
                offset = generator.randrange(len(content) + 1)
                write_with_aio(file, data, offset, write_flags)
                offset = len(content) if write_flags else offset
                content[offset:offset + len(data)] = data
                assert (generator.choice(mounted_directories) / "file").read_bytes() == content


@with_and_without_direct_io
def test_concurrent_appends_lose_nothing(mounted_directories: Directories, open_flags: int) -> None:
    def append_lines(writer_index: int) -> list[bytes]:
        lines = []
        with open_descriptor(mounted_directories[writer_index % 2] / "file", open_flags) as file:
            for line_index in range(50):
                line = f"{writer_index} {line_index}\n".encode()
                try:
                    write_with_aio(file, line, 0, os.RWF_APPEND)
                    lines.append(line)
                except InterruptedError:
                    os.fstat(file)
        return lines

    with ThreadPoolExecutor(4) as executor:
        expected_lines = [line for lines in executor.map(append_lines, range(4)) for line in lines]
    lines = (mounted_directories[0] / "file").read_bytes().splitlines(keepends=True)
    assert expected_lines and sorted(lines) == sorted(expected_lines)


def test_failed_write_keeps_the_appends_of_another_mount(mounted_directories: Directories) -> None:
    """The kernel truncates the file to its cached size after an extending write has failed."""
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as other:
        with open_descriptor(second / "file", os.O_DIRECT) as file:
            other.write(b"acknowledged")
            with pytest.raises(OSError) as error:
                write_with_aio(file, b"X", 2**62, 0)
            assert error.value.errno == errno.EFBIG
    assert (first / "file").read_bytes() == b"acknowledged"


def test_write_from_an_invalid_address_truncates_nothing(mounted_directories: Directories) -> None:
    path, second_path = (directory / "file" for directory in mounted_directories)
    unreadable_page = mmap.mmap(-1, mmap.PAGESIZE)
    address = ctypes.c_void_p(get_address(unreadable_page))
    check_result(libc.mprotect(address, mmap.PAGESIZE, 0))
    with open(path, "ab", 0) as other, open_descriptor(second_path, os.O_DIRECT) as file:
        other.write(b"acknowledged")
        with pytest.raises(OSError) as error:
            run_aio(IOCB_CMD_PWRITE, file, unreadable_page, offset=0, flags=0)
        assert error.value.errno == errno.EFAULT
    assert path.read_bytes() == b"acknowledged"
