"""io_uring calls give a local disk's result, or fail without effect where the kernel cannot."""

import errno
import os
import random
import select
import subprocess
from io import FileIO
from pathlib import Path

import pytest

from harness.io_uring import (
    IORING_OP_READ,
    IORING_OP_WRITE,
    IOSQE_ASYNC,
    Submission,
    run_io_uring,
    run_io_uring_batch,
)
from harness.kernel import KERNEL_VERSION

Paths = tuple[Path, Path]

MIB = 2**20
FILE_POSITION = -1

with_each_submission_mode = pytest.mark.parametrize(
    "submission_flags", [0, IOSQE_ASYNC], ids=["inline", "worker"]
)
with_each_open_mode = pytest.mark.parametrize(
    "open_flags",
    [0, os.O_DIRECT, os.O_NONBLOCK, os.O_DIRECT | os.O_NONBLOCK],
    ids=["default", "direct", "nonblocking", "direct_nonblocking"],
)


def open_file(path: Path, flags: int) -> FileIO:
    return FileIO(os.open(path, os.O_RDWR | os.O_CREAT | flags), "r+")


def check_writes_at_file_position(path: Path, open_flags: int, submission_flags: int) -> bytes:
    """Return the acknowledged bytes, which must be the file's content."""
    acknowledged = b""
    with open_file(path, open_flags) as file:
        for data in (bytearray(b"first"), bytearray(b"second")):
            try:
                run_io_uring(IORING_OP_WRITE, submission_flags, file.fileno(), data, FILE_POSITION)
                acknowledged += data
            except OSError as error:
                assert error.errno == errno.EOPNOTSUPP
        assert (path.read_bytes(), file.tell()) == (acknowledged, len(acknowledged))
    return acknowledged


@with_each_submission_mode
@with_each_open_mode
def test_calls_with_offsets_work(
    mounted_directories: Paths, open_flags: int, submission_flags: int
) -> None:
    first, second = mounted_directories
    with open_file(first / "file", open_flags) as file:
        for data, offset in ((b"01234", 0), (b"56789", 5), (b"ab", 0)):
            arguments = submission_flags, file.fileno(), bytearray(data), offset
            assert run_io_uring(IORING_OP_WRITE, *arguments) == len(data)
        for size, offset in ((10, 0), (35, 0), (25, 0), (35, 0), (35, 4), (35, 10)):
            buffer = bytearray(size)
            count = run_io_uring(IORING_OP_READ, submission_flags, file.fileno(), buffer, offset)
            assert buffer[:count] == b"ab23456789"[offset:]
        assert file.tell() == 0
    assert (second / "file").read_bytes() == b"ab23456789"


@with_each_submission_mode
@with_each_open_mode
@pytest.mark.parametrize("file_size", [MIB, MIB + 5])
def test_short_read_of_several_requests_repeats_nothing(
    mounted_directories: Paths, open_flags: int, submission_flags: int, file_size: int
) -> None:
    content, buffer = bytearray(random.Random(1).randbytes(file_size)), bytearray(3 * MIB)
    with open_file(mounted_directories[0] / "file", open_flags) as file:
        assert os.pwrite(file.fileno(), content, 0) == file_size
        assert run_io_uring(IORING_OP_READ, submission_flags, file.fileno(), buffer, 0) == file_size
    assert buffer.startswith(content)


@with_each_submission_mode
@with_each_open_mode
def test_batch_of_overlapping_short_reads_repeats_nothing(
    mounted_directories: Paths, open_flags: int, submission_flags: int
) -> None:
    """A read of 10 bytes at offset 0 equals the retry of a short read of 20 bytes."""
    content, generator = b"0123456789", random.Random(1)
    with open_file(mounted_directories[0] / "file", open_flags) as file:
        os.pwrite(file.fileno(), content, 0)
        for _ in range(20):
            batch = []
            for _ in range(generator.randrange(1, 7)):
                data, offset = bytearray(generator.choice([10, 20, 30])), generator.choice([0, 5])
                batch.append(
                    Submission(IORING_OP_READ, submission_flags, file.fileno(), data, offset)
                )
            for submission, result in zip(batch, run_io_uring_batch(batch)):
                expected = content[submission.offset:]
                assert (result, submission.data[:result]) == (len(expected), expected)


@with_each_submission_mode
@with_each_open_mode
def test_writes_at_the_file_position_overwrite_nothing(
    mounted_directories: Paths, open_flags: int, submission_flags: int
) -> None:
    path = mounted_directories[0] / "file"
    acknowledged = check_writes_at_file_position(path, open_flags, submission_flags)
    if KERNEL_VERSION <= (6, 12) and not open_flags & os.O_DIRECT:
        assert acknowledged == b"firstsecond"


@with_each_submission_mode
@with_each_open_mode
def test_read_at_the_file_position_advances_it_and_other_calls_still_work(
    mounted_directories: Paths, open_flags: int, submission_flags: int
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"abcd")
    with open_file(second / "file", open_flags) as file:
        buffer = bytearray(2)
        try:
            run_io_uring(IORING_OP_READ, submission_flags, file.fileno(), buffer, FILE_POSITION)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP
            buffer.clear()
        assert select.select([file], [file], [file], 0) == ([file], [file], [])
        assert buffer + file.read() == b"abcd"
        assert file.write(b"e") == 1


@with_each_submission_mode
@with_each_open_mode
def test_appends_work(mounted_directories: Paths, open_flags: int, submission_flags: int) -> None:
    first, second = mounted_directories
    with open_file(first / "file", open_flags | os.O_APPEND) as file:
        for data in (bytearray(b"first"), bytearray(b"second")):
            run_io_uring(IORING_OP_WRITE, submission_flags, file.fileno(), data, FILE_POSITION)
    assert (second / "file").read_bytes() == b"firstsecond"


@with_each_submission_mode
@with_each_open_mode
@pytest.mark.parametrize("opcode", [IORING_OP_READ, IORING_OP_WRITE], ids=["read", "write"])
def test_calls_keep_and_show_the_appends_of_another_mount(
    mounted_directories: Paths, open_flags: int, submission_flags: int, opcode: int
) -> None:
    first, second = mounted_directories
    with open_file(first / "file", 0) as other, open_file(second / "file", open_flags) as file:
        other.write(b"a")
        assert file.seek(0, os.SEEK_END) == 1
        other.write(b"bcd")
        buffer = bytearray(b"xyz")
        batch = [Submission(opcode, submission_flags, file.fileno(), buffer, offset=0)]
        results = run_io_uring_batch(batch)
        if opcode == IORING_OP_WRITE and results == [-errno.EINTR]:  # The cached size was stale.
            assert (first / "file").read_bytes() == b"abcd"
            results = run_io_uring_batch(batch)
        assert (results, buffer) == ([3], b"abc" if opcode == IORING_OP_READ else b"xyz")
        assert file.write(b"B") == 1
        assert os.pread(file.fileno(), 10, 0) == buffer[:1] + b"B" + buffer[2:] + b"d"


@with_each_submission_mode
@with_each_open_mode
def test_read_without_ptrace_access_advances_the_position_or_fails(
    paths_without_ptrace: Paths, open_flags: int, submission_flags: int
) -> None:
    path, restricted_path = paths_without_ptrace
    path.write_bytes(b"abcdef")
    with FileIO(os.open(restricted_path, os.O_RDONLY | open_flags)) as file:
        batch = [
            Submission(IORING_OP_READ, submission_flags, file.fileno(), bytearray(3), FILE_POSITION)
        ]
        assert (*run_io_uring_batch(batch), file.tell()) in [(3, 3), (-errno.EOPNOTSUPP, 0)]


@pytest.mark.parametrize("options", ["--direct=0", "--direct=1", "--direct=1 --registerfiles"])
def test_fio_verifies_its_writes(mounted_directories: Paths, options: str) -> None:
    command = "fio --name=job --ioengine=io_uring --iodepth=8 --rw=randwrite --size=256k"
    command += f" --fallocate=none --verify=crc32c {options}"
    subprocess.run(command.split(), cwd=mounted_directories[0], check=True)
