"""Stores to a shared mapping are kept, whatever another client does with the file."""

import mmap
import os
import random
import sqlite3
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest

from harness import Cluster, Mount, wait_until
from harness.kernel import requires_kernel_stacks, requires_shared_mappings
from harness.system_calls import punch_hole
from harness.waiting import DEFAULT_TIMEOUT_S
from mounts.test_mount_eviction import start_mapper
from mounts.test_mount_open_files import repeat_calls

pytestmark = requires_shared_mappings

Directories = tuple[Path, Path]
INSERT_COUNT = 30


def test_other_client_reads_a_store_without_msync(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    content = random.Random(1).randbytes(16 << 20)
    with open(first / "file", "w+b") as file:
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = content
            assert (second / "file").read_bytes() == content


def test_writeback_keeps_the_write_of_another_client(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"...")
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        with open(second / "file", "r+b") as writer:
            mapping[0:1] = b"a"
            os.pwrite(writer.fileno(), b"b", 1)
            mapping[2:3] = b"c"
    assert (second / "file").read_bytes() == b"abc"


def test_mappings_on_two_clients_share_a_counter(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(bytes(1))
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        with open(second / "file", "r+b") as other, mmap.mmap(other.fileno(), 0) as other_mapping:
            for _ in range(10):
                mapping[0] += 1
                other_mapping[0] += 1
    assert (first / "file").read_bytes() == bytes([20])


def test_writeback_does_not_undo_a_concurrent_truncation(mounted_directories: Directories) -> None:
    def truncate_after_delay(descriptor: int, delay_s: float) -> None:
        time.sleep(delay_s)
        os.ftruncate(descriptor, 0)

    generator = random.Random(1)
    for index in range(150):
        path, other_path = (directory / f"file{index}" for directory in mounted_directories)
        path.write_bytes(b"old")
        with open(path, "r+b") as file, open(other_path, "r+b") as other:
            with mmap.mmap(file.fileno(), 0) as mapping, ThreadPoolExecutor(1) as executor:
                mapping[:] = b"new"
                executor.submit(truncate_after_delay, other.fileno(), generator.uniform(0, 0.001))
                time.sleep(generator.uniform(0, 0.001))
                os.fsync(file.fileno())
        assert other_path.read_bytes() == b""


@pytest.mark.parametrize("call_name", ["read", "preadv"])
@pytest.mark.parametrize("observer_index", [0, 1])
def test_read_into_a_mapping_remains_although_a_stat_drops_its_pages(
    mounted_directories: Directories, call_name: str, observer_index: int
) -> None:
    first, second = mounted_directories
    content = random.Random(1).randbytes(16 << 20)
    (first / "source").write_bytes(b"header" + content)

    def read_into_mapping(mapping: mmap.mmap) -> int | None:
        with open(first / "source", "rb", 0) as source, memoryview(mapping) as view:
            if call_name == "preadv":
                return os.preadv(source.fileno(), [view[:1000], view[1000:]], len(b"header"))
            source.seek(len(b"header"))
            return source.readinto(view)

    with open(first / "file", "w+b") as file:
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 0) as mapping, ThreadPoolExecutor(1) as executor:
            read_size = executor.submit(read_into_mapping, mapping)
            while not read_size.done():
                os.fsync(file.fileno())
                os.stat(mounted_directories[observer_index] / "file")
    assert read_size.result() == len(content)
    assert (second / "file").read_bytes() == content


def test_other_clients_stat_keeps_the_pages_that_a_read_has_pinned(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    content = random.Random(1).randbytes(16 << 20)
    (first / "source").write_bytes(content)
    source_path = shared_cluster.mount() / first.name / "source"
    with open(first / "file", "w+b") as file, open(source_path, "rb", 0) as source:
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 0) as mapping, ThreadPoolExecutor(1) as executor:
            read_size = executor.submit(source.readinto, mapping)
            while not read_size.done():
                assert os.stat(second / "file").st_size == len(content)
    assert read_size.result() == len(content)
    assert (second / "file").read_bytes().count(bytes(mmap.PAGESIZE)) == 0
    assert (second / "file").read_bytes() == content


def test_other_clients_stat_includes_each_write_to_a_mapped_file(
    mounted_directories: Directories,
) -> None:
    first, second = (directory / "file" for directory in mounted_directories)
    first.write_bytes(b"a")
    with open(first, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        for offset in range(mmap.PAGESIZE, mmap.PAGESIZE + 20):
            mapping[:] = b"b"
            os.pwrite(file.fileno(), b"c", offset)
            attributes = second.stat()
            assert attributes.st_size == offset + 1
            assert attributes.st_mtime_ns <= first.stat().st_mtime_ns
        mapping[:] = b"d"
        second.stat()
        assert second.read_bytes().startswith(b"d")


def test_read_only_mapping_follows_another_clients_stores(mounted_directories: Directories) -> None:
    first, second = (directory / "file" for directory in mounted_directories)
    first.write_bytes(b"a")
    with open(second, "rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as view:
        assert view[:] == b"a"
        with open(first, "r+b") as writer, mmap.mmap(writer.fileno(), 0) as mapping:
            mapping[:] = b"b"
            # The kernel's periodic writeback would follow after 30 s.
            wait_until(lambda: view[:] == b"b", "the store is visible", timeout_s=20)


def insert_rows(database_path: Path) -> None:
    with closing(sqlite3.connect(database_path, timeout=600, isolation_level=None)) as connection:
        for _ in range(INSERT_COUNT):
            connection.execute("INSERT INTO samples VALUES (randomblob(500))")


def test_sqlite_wal_keeps_the_rows_of_two_clients(mounted_directories: Directories) -> None:
    paths = [directory / "samples.sqlite" for directory in mounted_directories] * 2
    with closing(sqlite3.connect(paths[0])) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE samples (content)")
    with ProcessPoolExecutor(len(paths)) as executor:
        list(executor.map(insert_rows, paths))
    with closing(sqlite3.connect(paths[1])) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchone() == ("ok",)
        (row_count,) = connection.execute("SELECT count(*) FROM samples").fetchone()
    assert row_count == len(paths) * INSERT_COUNT


@requires_kernel_stacks
def test_sendfile_does_not_stall_beside_writes(
    shared_mounts: tuple[Mount, Mount], mounted_directories: Directories
) -> None:
    """See journal/bugs/side-effects-of-the-internal-open.md."""

    def run_calls(is_writer: bool) -> None:
        while time.monotonic() < deadline:
            with open(path, "r+b") as file, open(os.devnull, "wb") as sink:
                if is_writer:
                    os.pwrite(file.fileno(), b"x", 0)
                else:
                    os.sendfile(sink.fileno(), file.fileno(), 0, 1)

    with ThreadPoolExecutor(4) as executor:
        for index in range(50):
            path = mounted_directories[0] / str(index)
            path.write_bytes(bytes(30_000))
            deadline = time.monotonic() + 0.02
            results = [executor.submit(run_calls, is_writer) for is_writer in [True] * 3 + [False]]
            while wait(results, timeout=1).not_done:  # An overloaded machine is no failure.
                assert time.monotonic() < deadline + DEFAULT_TIMEOUT_S
                for task in Path(f"/proc/{shared_mounts[0].process.pid}/task").iterdir():
                    with suppress(OSError):
                        assert "cached_io_open" not in (task / "stack").read_text()
            assert not any(result.exception() for result in results)


def test_continuous_hole_punches_zero_no_remote_write(cluster: Cluster) -> None:
    def punch_next_byte() -> None:
        punch_hole(file.fileno(), next(offsets, mmap.PAGESIZE), 1)

    path, remote_path = cluster.mount() / "file", cluster.mount() / "file"
    path.write_bytes(b"o" * mmap.PAGESIZE)
    offsets, written_offsets = iter(range(1, mmap.PAGESIZE)), []
    with (
        start_mapper(path, 0) as run_statement,
        open(path, "r+b") as file,
        open(remote_path, "r+b") as remote_file,
    ):
        assert run_statement("mapping = mmap.mmap(descriptor, 0)")
        deadline = time.monotonic() + 3
        store_loop = "for _ in range(100_000): mapping[0] = 1"
        with repeat_calls(punch_next_byte, lambda: run_statement(store_loop)):
            while time.monotonic() < deadline:
                if (offset := os.pread(remote_file.fileno(), mmap.PAGESIZE, 0).rfind(0)) > 0:
                    os.pwrite(remote_file.fileno(), b"w", offset)
                    written_offsets.append(offset)
    content = remote_path.read_bytes()
    stored_offsets = [offset for offset, byte in enumerate(content) if byte == ord("w")]
    assert stored_offsets == sorted(written_offsets)


@pytest.mark.parametrize("has_stat_calls", [False, True])
def test_remote_truncation_zeroes_no_later_write(cluster: Cluster, has_stat_calls: bool) -> None:
    """The thread that lowers the first mount's cached size waits for a read of the last page."""
    path, remote_path = cluster.mount() / "file", cluster.mount() / "file"
    path.write_bytes(b"o" * 4000)
    store_loop = "for _ in range(100): mapping[0] = 1; time.sleep(0.0005)"
    with (
        start_mapper(path, 0) as run_statement,
        start_mapper(remote_path, 0) as run_remote_statement,
        open(path, "rb") as reader,
        open(os.open(remote_path, os.O_WRONLY), "wb") as writer,
    ):
        calls: list[Callable[[], object]] = []
        for run_mapper_statement in run_statement, run_remote_statement:
            assert run_mapper_statement("import time; mapping = mmap.mmap(descriptor, 1000)")
            calls.append(partial(run_mapper_statement, store_loop))
        if has_stat_calls:
            calls.append(partial(os.fstat, reader.fileno()))
        with repeat_calls(*calls):
            for index in range(1, 41):
                expected = bytes([index]) * 500
                writer.truncate(1000)
                os.pwrite(writer.fileno(), expected, 3000)
                time.sleep(0.02)
                assert os.pread(reader.fileno(), len(expected), 3000) == expected


@pytest.mark.parametrize("truncated_size", [mmap.PAGESIZE, mmap.PAGESIZE + 1000])
def test_remote_truncation_discards_no_later_store(cluster: Cluster, truncated_size: int) -> None:
    """The thread that lowers the first mount's cached size waits for a read of the second page."""
    path, remote_path = cluster.mount() / "file", cluster.mount() / "file"
    size = 3 * mmap.PAGESIZE
    path.write_bytes(b"o" * size)
    loop_prefix = "for _ in range(100): time.sleep(0.0005); "
    store_loop = loop_prefix + "mapping[0] = 1"
    read_loop = loop_prefix + "os.sendfile(copy, descriptor, mmap.PAGESIZE, 1)"
    with (
        start_mapper(path, 0) as run_reader,
        start_mapper(path, 0) as run_writer,
        start_mapper(remote_path, 0) as run_remote_writer,
        open(remote_path, "r+b", 0) as remote_file,
    ):
        assert run_reader("import time; copy = os.memfd_create('copy')")
        for run_statement in run_writer, run_remote_writer:
            assert run_statement("import time; mapping = mmap.mmap(descriptor, 0)")
        with repeat_calls(lambda: run_reader(read_loop), lambda: run_remote_writer(store_loop)):
            for index in range(1, 101):
                offset = size - 1 - index % 2 * mmap.PAGESIZE
                remote_file.truncate(truncated_size)
                remote_file.truncate(size)
                assert run_writer(f"mapping[{offset}] = {index}; mapping.flush()")
                assert os.pread(remote_file.fileno(), 1, offset)[0] == index


def test_store_of_zeros_after_a_truncation_is_kept(
    mounted_directories: Directories, tmp_path: Path
) -> None:
    program, source_path = tmp_path / "store_zeros", Path(__file__).with_name("store_zeros.c")
    subprocess.run(["clang-19", "-pthread", "-o", program, source_path], check=True)
    subprocess.run([program, mounted_directories[0] / "file"], check=True)


# Not strict: the race is rare.
@pytest.mark.xfail(
    reason="the kernel fills a truncated page with zeros", raises=AssertionError, strict=False
)
def test_copy_during_a_truncation_returns_no_zeros(mounted_directories: Directories) -> None:
    def rewrite_second_page() -> None:
        writer.truncate(mmap.PAGESIZE)
        os.pwrite(writer.fileno(), b"o" * mmap.PAGESIZE, mmap.PAGESIZE)

    path, remote_path = (directory / "file" for directory in mounted_directories)
    path.write_bytes(b"o" * 2 * mmap.PAGESIZE)
    with (
        open(remote_path, "r+b", 0) as writer,
        open(path, "r+b", 0) as reader,
        open(os.memfd_create("copy"), "rb") as copy,
        repeat_calls(rewrite_second_page),
    ):
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            os.lseek(copy.fileno(), 0, os.SEEK_SET)
            size = os.sendfile(copy.fileno(), reader.fileno(), mmap.PAGESIZE + 100, 100)
            assert os.pread(copy.fileno(), size, 0) == b"o" * size


def test_mapping_has_each_append_that_fstat_includes(mounted_directories: Directories) -> None:
    def check_tail() -> None:
        size = os.fstat(reader.fileno()).st_size
        with mmap.mmap(reader.fileno(), size, access=mmap.ACCESS_READ) as mapping:
            assert mapping[-1] != 0

    first, second = mounted_directories
    (first / "file").write_bytes(b"x")
    with open(first / "file", "ab", 0) as writer, open(second / "file", "rb", 0) as reader:
        with repeat_calls(check_tail, check_tail):
            for _ in range(200):
                writer.write(b"x" * 700)
