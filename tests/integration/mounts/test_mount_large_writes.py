"""A write that the kernel splits into several requests is atomic."""

import ctypes
import errno
import itertools
import mmap
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.system_calls import (
    IOCB_CMD_PWRITE, append_buffers_with_aio, get_address, run_aio, run_aio_batch
)

MIB = 1 << 20
UNCOPIED_SIZE = 257 * MIB + 1  # The mount loads such a call in chunks.
Directories = tuple[Path, Path]
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the mount needs ptrace access")


def split_buffer(data: bytes, buffer_count: int) -> list[bytes]:
    size = -(-len(data) // buffer_count)
    return [data[offset:][:size] for offset in range(0, len(data), size)]


@pytest.mark.parametrize(
    ("call_name", "size"), [("write", 64 * MIB), ("write", UNCOPIED_SIZE), ("aio", 64 * MIB)]
)
@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["buffered", "direct"])
def test_write_to_a_full_pool_has_no_effect(
    unstarted_cluster: Cluster, call_name: str, size: int, flags: int
) -> None:
    unstarted_cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    path = unstarted_cluster.mount() / "file"
    with open(os.open(path, os.O_CREAT | os.O_WRONLY | flags), "wb") as file:
        with pytest.raises(OSError) as failure:
            WRITE_CALLS[call_name](file.fileno(), bytearray(size))
    assert (failure.value.errno, path.stat().st_size) == (errno.ENOSPC, 0)


def test_write_beyond_a_quota_has_no_effect(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", 8 * MIB)
    data = random.Random(0).randbytes(12 * MIB)
    with open(first / "file", "wb", buffering=0) as file:
        for _ in range(2):
            with pytest.raises(OSError) as failure:
                file.write(data)
            assert (failure.value.errno, (second / "file").stat().st_size) == (errno.EDQUOT, 0)
        assert file.write(data[: 3 * MIB]) == 3 * MIB
    assert (second / "file").read_bytes() == data[: 3 * MIB]


@pytest.mark.parametrize(("record_size", "buffer_count"), [(3 * MIB + 1, 1), (10_000, 1000)])
def test_concurrent_appends_are_not_interleaved(
    mounted_directories: Directories, record_size: int, buffer_count: int
) -> None:
    records = [random.Random(index).randbytes(record_size) for index in range(12)]

    def append_records(directory: Path, own_records: list[bytes]) -> None:
        with open(directory / "file", "ab", buffering=0) as file:
            for record in own_records:
                assert os.writev(file.fileno(), split_buffer(record, buffer_count)) == record_size

    with ThreadPoolExecutor() as executor:
        list(executor.map(append_records, mounted_directories, [records[::2], records[1::2]]))
    content = (mounted_directories[0] / "file").read_bytes()
    assert sorted(map(hash, split_buffer(content, len(records)))) == sorted(map(hash, records))


WRITE_CALLS: dict[str, Callable[[int, bytearray], int]] = {
    "write": os.write,
    "writev": lambda descriptor, data: os.writev(descriptor, [b"", data[:5], data[5:]]),
    "pwrite": lambda descriptor, data: os.pwrite(descriptor, data, os.fstat(descriptor).st_size),
    "append": lambda descriptor, data: os.pwritev(descriptor, [data], 0, os.RWF_APPEND),
    "aio": lambda descriptor, data: run_aio(IOCB_CMD_PWRITE, descriptor, data, 0, os.RWF_APPEND),
}


@pytest.mark.parametrize("call_name", WRITE_CALLS)
@pytest.mark.parametrize("size", [MIB - 4096, MIB, 2 * MIB, 5 * MIB + 7])
def test_repeated_calls_from_one_buffer_each_apply_once(
    mounted_directories: Directories, call_name: str, size: int
) -> None:
    first, second = mounted_directories
    contents = [bytes(size), bytes(size), random.Random(size).randbytes(size), b"x" * size]
    buffer = bytearray(size)
    with open(first / "file", "wb", buffering=0) as file:
        for content in contents:
            buffer[:] = content
            assert WRITE_CALLS[call_name](file.fileno(), buffer) == size
    assert hash((second / "file").read_bytes()) == hash(b"".join(contents))


def test_write_from_a_mapping_of_the_same_file(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    data = random.Random(0).randbytes(3 * MIB)
    (second / "file").write_bytes(data)
    with open(first / "file", "a+b", buffering=0) as file:
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
            assert file.write(mapping) == len(data)
    assert hash((second / "file").read_bytes()) == hash(2 * data)


def test_count_is_exact_at_the_file_size_limit(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    limit = 2 * MIB + 5
    script = f"print(open({str(first / 'file')!r}, 'wb', 0).write(bytes({4 * MIB})))"
    output = subprocess.check_output(["prlimit", f"--fsize={limit}", sys.executable, "-c", script])
    assert int(output) == (second / "file").stat().st_size == limit


def test_count_is_exact_before_an_unreadable_page(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with mmap.mmap(-1, 4 * MIB) as buffer, open(first / "file", "wb", buffering=0) as file:
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + 3 * MIB
        assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(address), mmap.PAGESIZE, 0) == 0
        assert [file.write(buffer), file.write(buffer)] == [3 * MIB, 3 * MIB]
    assert (second / "file").stat().st_size == 6 * MIB


def test_unreadable_call_of_another_thread_leaves_writes_atomic(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    directory = mounted_directories[0]
    shared_cluster.run("quota", "set", directory.name, "--bytes", 8 * MIB)
    with (
        open(directory / "file", "wb", buffering=0) as file,
        open(os.devnull, "wb") as null,
        open(os.devnull, "wb") as duplicate,
        ThreadPoolExecutor(1) as executor,
    ):
        for _ in range(200):  # The mount then finds another file behind the call's descriptor.
            os.dup2(file.fileno(), duplicate.fileno())
            write = executor.submit(os.pwrite, duplicate.fileno(), bytes(1000), 1)
            time.sleep(0)
            os.dup2(null.fileno(), duplicate.fileno())
            write.result()
        with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)):
            file.write(bytes(12 * MIB))


def test_uncopied_write_applies_once_and_keeps_stores(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    data = (random.Random(0).randbytes(MIB + 1) * 257)[:UNCOPIED_SIZE]
    with open(first / "file", "w+b", buffering=0) as file:
        file.write(b"old")
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"new"
            assert file.write(data) == len(data)
    assert hash((second / "file").read_bytes()) == hash(b"new" + data)


def test_uncopied_write_beyond_a_quota_has_no_effect_beside_page_faults(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    script = """
import mmap
mapping = mmap.mmap(0, 1)
print(mapping[0], flush=True)
while True:
    mapping[0] = 1
"""
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", 8 * MIB)
    with open(first / "file", "w+b", buffering=0) as file:
        file.write(b"x")
        command = [sys.executable, "-c", script]
        with subprocess.Popen(command, stdin=file, stdout=subprocess.PIPE) as mapper:
            try:
                assert mapper.stdout and mapper.stdout.readline()
                with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)):
                    file.write(bytes(UNCOPIED_SIZE))
            finally:
                mapper.kill()
    assert (second / "file").stat().st_size == 1


@pytest.mark.parametrize("has_temporary_directory", [True, False])
def test_uncopied_write_from_a_mapping_of_the_same_file_is_atomic(
    cluster: Cluster, tmp_path: Path, has_temporary_directory: bool
) -> None:
    """The write stalls at the mapping, whose page it blocks. So it is repeated from a file."""
    directory = tmp_path if has_temporary_directory else tmp_path / "missing"
    first = cluster.mount(command_prefix=["env", f"TMPDIR={directory}"])
    path = cluster.mount() / "file"
    path.write_bytes(b"old")
    data = (random.Random(0).randbytes(MIB + 1) * 257)[:UNCOPIED_SIZE]
    with (
        open(first / "file", "a+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
        ThreadPoolExecutor() as executor,
    ):
        write = executor.submit(os.writev, file.fileno(), [bytes(2 * MIB), mapping, data])
        sizes = {3}
        while not wait([write], timeout=0.01).done:
            sizes.add(path.stat().st_size)
    if has_temporary_directory:
        assert sizes <= {3, 3 + write.result()}
        assert hash(path.read_bytes()) == hash(b"old" + bytes(2 * MIB) + b"old" + data)
    else:
        assert path.read_bytes() == b"old"
        with pytest.raises(OSError, match=os.strerror(errno.EOPNOTSUPP)):
            write.result()


def test_count_of_an_uncopied_write_is_exact_before_an_unreadable_page(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    with mmap.mmap(-1, UNCOPIED_SIZE) as buffer, open(first / "file", "ab", buffering=0) as file:
        address = ctypes.c_void_p(get_address(buffer) + 21 * MIB)
        assert ctypes.CDLL(None).mprotect(address, mmap.PAGESIZE, 0) == 0
        assert [file.write(buffer), file.write(b"x")] == [21 * MIB, 1]
    assert (second / "file").stat().st_size == 21 * MIB + 1


@pytest.mark.parametrize(
    ("flags", "sizes"),
    [
        (0, (3 * MIB, 1000, MIB - 1, 2 * MIB, 3 * MIB)),
        (os.RWF_APPEND, (3 * MIB, 1000, MIB - 8192, 3 * MIB, 3 * MIB)),
    ],
    ids=["offset", "append"],
)
def test_aio_batch_with_equal_prefixes_applies_each_write_once(
    mounted_directories: Directories, flags: int, sizes: tuple[int, ...]
) -> None:
    first, second = mounted_directories
    buffers = [bytearray(size) + b"x" for size in sizes]
    offsets = itertools.accumulate(map(len, buffers), initial=0)
    with open(first / "file", "wb") as file:
        counts = run_aio_batch(IOCB_CMD_PWRITE, file.fileno(), list(zip(buffers, offsets)), flags)
    assert counts == list(map(len, buffers))
    assert hash((second / "file").read_bytes()) == hash(b"".join(buffers))


@pytest.mark.parametrize(
    ("sizes", "expected_size"),
    [((3 * MIB, 2 * MIB), 0), ((3 * MIB, 1000, MIB - 1, 2 * MIB, 3 * MIB), 1001)],
    ids=["long", "mixed"],
)
def test_different_aio_appends_with_equal_prefixes_are_refused_without_an_effect(
    mounted_directories: Directories, sizes: tuple[int, ...], expected_size: int
) -> None:
    first, second = mounted_directories
    # A sanitizer's allocator aligns large buffers to pages, and 1 MiB would then fit one request.
    transfers = [(memoryview(bytearray(1 + size) + b"x")[1:], 0) for size in sizes]
    with open(first / "file", "wb") as file:
        with pytest.raises(OSError, match=os.strerror(errno.EOPNOTSUPP)):
            run_aio_batch(IOCB_CMD_PWRITE, file.fileno(), transfers, os.RWF_APPEND)
    assert (second / "file").read_bytes() == (bytes(1000) + b"x")[:expected_size]


def test_aio_write_of_many_buffers_beyond_a_quota_has_no_effect(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", 2 * MIB)
    data = random.Random(0).randbytes(3 * MIB)
    with open(first / "file", "wb") as file:
        with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)):
            append_buffers_with_aio(file.fileno(), split_buffer(data, 1000))
        assert (second / "file").stat().st_size == 0
        assert append_buffers_with_aio(file.fileno(), split_buffer(data[:MIB], 1000)) == MIB
    assert (second / "file").read_bytes() == data[:MIB]


def test_small_aio_writes_do_not_inspect_their_batch(cluster: Cluster) -> None:
    mount = cluster.mount()
    io_path = Path(f"/proc/{mount.process.pid}/io")
    if not io_path.exists():
        pytest.skip("the kernel has no I/O accounting")

    def get_read_count() -> int:
        return int(io_path.read_text().split("syscr:")[1].split()[0])

    with open(mount / "file", "ab") as file:
        initial_count = get_read_count()
        run_aio_batch(IOCB_CMD_PWRITE, file.fileno(), [(bytearray(4096), 0)] * 256, flags=0)
        assert get_read_count() - initial_count < 256 * 256


def test_stalled_large_writes_delay_no_other_file(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        writers = [stack.enter_context(open(first / name, "ab", 0)) for name in "abc"]
        writers[2].write(b"x")
        for name in "ab":
            holder = stack.enter_context(open(second / name, "r+b", 0))
            holder.write(b"x")
            with mmap.mmap(holder.fileno(), 0) as mapping:
                assert mapping[:] == b"x"  # Takes a page grant.
        cluster.kill_nodes(*cluster.list_node_names("map"))  # No eviction can end the stall.
        second.pause()
        try:
            stalled_writes = [executor.submit(file.write, bytes(256 * MIB)) for file in writers[:2]]
            statm_path = Path(f"/proc/{first.process.pid}/statm")
            wait_until(
                lambda: int(statm_path.read_text().split()[1]) * mmap.PAGESIZE > 512 * MIB,
                "the mount has copied both writes",
            )
            assert executor.submit(writers[2].write, bytes(4 * MIB)).result(30) == 4 * MIB
            assert not any(write.done() for write in stalled_writes)
        finally:
            first.kill()
            second.kill()
            with suppress(OSError):
                stack.close()
