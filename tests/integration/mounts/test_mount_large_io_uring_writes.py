"""An io_uring write that the kernel splits applies whole, or fails without an effect."""

import errno
import mmap
import os
import random
import subprocess
from pathlib import Path

import pytest

from harness import Cluster, Mount
from harness.io_uring import (
    IORING_OP_NOP,
    IORING_OP_WRITE,
    IORING_OP_WRITE_FIXED,
    IORING_SETUP_SQE128,
    IOSQE_ASYNC,
    IOSQE_IO_LINK,
    Ring,
    Submission,
    run_io_uring_batch,
)
from harness.kernel import KERNEL_VERSION
from mounts.test_mount_delayed_threads import pause_mount
from mounts.test_mount_io_uring import MIB, Paths, open_file

requires_inline_writes = pytest.mark.skipif(
    KERNEL_VERSION < (6, 12), reason="this kernel runs each io_uring write on a worker"
)


@requires_inline_writes
def test_direct_write_to_a_full_pool_has_no_effect(unstarted_cluster: Cluster) -> None:
    unstarted_cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    path = unstarted_cluster.mount() / "file"
    with open_file(path, os.O_DIRECT) as file:
        write = Submission(IORING_OP_WRITE, 0, file.fileno(), bytearray(64 * MIB), 0)
        assert (run_io_uring_batch([write]), path.stat().st_size) == ([-errno.ENOSPC], 0)


@requires_inline_writes
def test_direct_write_beyond_a_quota_has_no_effect(
    shared_cluster: Cluster, mounted_directories: Paths
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", 8 * MIB)
    with open_file(first / "file", os.O_DIRECT) as file:
        write = Submission(IORING_OP_WRITE, 0, file.fileno(), bytearray(12 * MIB), 0)
        assert run_io_uring_batch([write]) == [-errno.EDQUOT]
    assert (second / "file").stat().st_size == 0


@requires_inline_writes
@pytest.mark.parametrize("open_flags", [0, os.O_APPEND], ids=["overwrite", "append"])
@pytest.mark.parametrize("setup_flags", [0, IORING_SETUP_SQE128])
def test_finished_entries_with_the_same_buffer_change_no_later_write(
    mounted_directories: Paths, open_flags: int, setup_flags: int
) -> None:
    first, second = mounted_directories
    expected = bytearray()
    with (
        open_file(first / "file", os.O_DIRECT | open_flags) as file,
        Ring(entry_count=4, setup_flags=setup_flags) as ring,
        mmap.mmap(-1, 4 * MIB) as buffer,
    ):
        for index, size in enumerate([4 * MIB, 2 * MIB + 1, MIB, 4096, 3 * MIB, MIB + 1]):
            buffer[MIB:] = random.Random(index).randbytes(3 * MIB)
            with memoryview(buffer)[:size] as data:
                assert ring.run([Submission(IORING_OP_WRITE, 0, file.fileno(), data, 0)]) == [size]
                start = len(expected) if open_flags else 0
                expected[start:start + size] = data
            assert hash((second / "file").read_bytes()) == hash(bytes(expected))


def test_linked_write_does_not_take_the_buffer_of_an_unconsumed_entry(
    mounted_directories: Paths,
) -> None:
    first, second = mounted_directories
    with open_file(first / "file", os.O_DIRECT) as file, Ring(entry_count=4) as ring:
        writes = [
            Submission(IORING_OP_WRITE, 0, file.fileno(), bytearray(2 * MIB) + last_byte, 0)
            for last_byte in (b"a", b"b")
        ]
        link = Submission(IORING_OP_NOP, IOSQE_IO_LINK, -1, bytearray(1), 0)
        ring.submit([link, *writes], should_wait=True, unconsumed_count=1)
        assert ring.wait_for_results() == [0, -errno.EOPNOTSUPP]
    assert (second / "file").stat().st_size == 0


@requires_inline_writes
@pytest.mark.parametrize("open_flags", [0, os.O_APPEND], ids=["overwrite", "append"])
def test_write_of_a_registered_buffer_stores_the_registered_pages(
    mounted_directories: Paths, open_flags: int
) -> None:
    first, second = mounted_directories
    content = random.Random(1).randbytes(4 * MIB)
    with (
        open_file(first / "file", os.O_DIRECT | open_flags) as file,
        mmap.mmap(-1, len(content), mmap.MAP_PRIVATE) as buffer,
        memoryview(buffer) as data,
        Ring(entry_count=1) as ring,
    ):
        data[:] = content
        ring.register_buffer(data)
        buffer.madvise(mmap.MADV_DONTNEED, 2 * MIB, MIB)
        write = Submission(IORING_OP_WRITE_FIXED, 0, file.fileno(), data, 0)
        assert ring.run([write]) == [len(content)]
    assert hash((second / "file").read_bytes()) == hash(content)


@requires_inline_writes
def test_batch_of_direct_writes_applies_each_once(mounted_directories: Paths) -> None:
    first, second = mounted_directories
    size = 2 * MIB + 1
    buffers = [bytearray(size - 1) + bytes([index]) for index in range(4)]
    with open_file(first / "file", os.O_DIRECT) as file:
        batch = [
            Submission(IORING_OP_WRITE, 0, file.fileno(), data, index * size)
            for index, data in enumerate(buffers)
        ]
        assert run_io_uring_batch(batch) == [size] * len(batch)
    assert hash((second / "file").read_bytes()) == hash(b"".join(buffers))


@pytest.mark.parametrize(
    "open_flags, submission_flags", [(0, 0), (os.O_DIRECT, IOSQE_ASYNC)], ids=["default", "async"]
)
def test_write_on_a_worker_is_refused_only_if_it_is_split(
    mounted_directories: Paths, open_flags: int, submission_flags: int
) -> None:
    first, second = mounted_directories
    with open_file(first / "file", open_flags) as file, mmap.mmap(-1, 3 * MIB) as buffer:
        for size, expected_result in [
            (3 * MIB, -errno.EOPNOTSUPP),
            (MIB + 1, -errno.EOPNOTSUPP),
            (900_000, 900_000),
            (MIB, MIB),
        ]:
            with memoryview(buffer)[:size] as data:
                write = Submission(IORING_OP_WRITE, submission_flags, file.fileno(), data, 0)
                assert run_io_uring_batch([write]) == [expected_result]
            assert (second / "file").stat().st_size == max(expected_result, 0)


def test_split_write_is_refused_after_the_reuse_of_its_entry(
    shared_mounts: tuple[Mount, Mount], mounted_directories: Paths
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"old")
    with open_file(first / "file", os.O_DIRECT) as file, Ring(entry_count=1) as ring:
        write = Submission(IORING_OP_WRITE, IOSQE_ASYNC, file.fileno(), bytearray(3 * MIB), 1)
        with pause_mount(shared_mounts[0]):
            ring.submit([write])
            ring.prepare(write._replace(data=bytearray(1)))
        assert ring.wait_for_results() == [-errno.EOPNOTSUPP]
    assert (second / "file").read_bytes() == b"old"


@requires_inline_writes
def test_fio_verifies_its_large_direct_writes(mounted_directories: tuple[Path, Path]) -> None:
    command = "fio --name=job --ioengine=io_uring --direct=1 --iodepth=4 --rw=randwrite --bs=3m"
    command += " --size=48m --loops=2 --fallocate=none --verify=crc32c"
    subprocess.run(command.split(), cwd=mounted_directories[0], check=True)
