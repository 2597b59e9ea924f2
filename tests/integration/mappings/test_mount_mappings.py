"""Mapped files, beside other calls on the same mount and on another."""

import mmap
import os
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import wait_until
from harness.kernel import requires_shared_mappings
from harness.system_calls import get_cached_size

pytestmark = requires_shared_mappings

Directories = tuple[Path, Path]
RECORD_SIZE = 8


def test_writeback_keeps_an_mtime_that_was_set_after_the_store(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"a")
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"b"
        os.utime(file.fileno(), ns=(1, 2))
    assert (second / "file").read_bytes() == b"b"
    assert (second / "file").stat().st_mtime_ns == 2


def test_shared_mapping_is_written_back(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"." * 10_000)
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[9998:] = b"ab"
        mapping.flush()
        assert (second / "file").read_bytes() == b"." * 9998 + b"ab"


def test_writeback_does_not_extend_a_truncated_file(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"." * 10_000)
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = mapping[9999] = ord("x")
        os.truncate(second / "file", 3)
    assert (second / "file").read_bytes() == b"x.."


def test_mapping_follows_a_write_by_another_client(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb") as reader:
        writer.write(b"old")
        with mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            assert mapping[:] == b"old"
            os.pwrite(writer.fileno(), b"new", 0)
            wait_until(lambda: mapping[:] == b"new", "the mapping shows the write")


def test_mapping_follows_a_write_to_pages_that_a_closed_descriptor_loaded(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb") as reader:
        writer.write(b"old")
        with mmap.mmap(reader.fileno(), 3, prot=mmap.PROT_READ) as mapping:
            with open(second / "file", "rb") as other_reader:
                with mmap.mmap(other_reader.fileno(), 3, prot=mmap.PROT_READ) as other_mapping:
                    assert other_mapping[:] == b"old"
            assert mapping[:] == b"old"
            os.pwrite(writer.fileno(), b"new", 0)
            wait_until(lambda: mapping[:] == b"new", "the mapping shows the write")


def test_mappings_through_two_links_share_their_pages(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "a").write_bytes(b"..")
    os.link(first / "a", first / "b")
    for expected in (b"AB", b"CD"):
        with open(first / "a", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            os.close(os.open(first / "a", os.O_PATH))  # Only a lookup, like that of a rename.
            with open(first / "b", "r+b") as link, mmap.mmap(link.fileno(), 0) as link_mapping:
                mapping[0], link_mapping[1] = expected
                mapping.flush()
                link_mapping.flush()
        assert (second / "a").read_bytes() == expected


def test_seek_finds_a_store_that_is_not_written_back(mounted_directories: Directories) -> None:
    with open(mounted_directories[0] / "file", "w+b", 0) as file:
        file.truncate(10 * mmap.PAGESIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[5 * mmap.PAGESIZE] = 1
            assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == 5 * mmap.PAGESIZE


@pytest.mark.parametrize("reader_index", [0, 1])
def test_sparse_archive_has_a_store_that_is_not_written_back(
    mounted_directories: Directories, reader_index: int
) -> None:
    with open(mounted_directories[0] / "file", "w+b", 0) as file:
        file.truncate(10 * mmap.PAGESIZE)
        with mmap.mmap(file.fileno(), 0) as mapping, subprocess.Popen(
            "read line; tar --sparse -c file | tar -xO",  # A later fork would flush the store.
            shell=True,
            cwd=mounted_directories[reader_index],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as archiver:
            mapping[5 * mmap.PAGESIZE] = 1
            assert archiver.communicate()[0].find(1) == 5 * mmap.PAGESIZE


def write_at_offset(source: int, target: int, offset: int) -> None:
    os.pwrite(target, os.pread(source, RECORD_SIZE, offset), offset)


def copy_to_offset(source: int, target: int, offset: int) -> None:
    os.copy_file_range(source, target, RECORD_SIZE, offset, offset)


@pytest.mark.parametrize("write", [write_at_offset, copy_to_offset])
@pytest.mark.parametrize("initial_size", [RECORD_SIZE, mmap.PAGESIZE])
def test_concurrent_stores_and_writes_to_one_page_all_remain(
    mounted_directories: Directories, write: Callable[[int, int, int], None], initial_size: int
) -> None:
    first, second = mounted_directories
    content = b"".join(b"%08d" % index for index in range(100))
    (first / "source").write_bytes(content)
    (first / "file").write_bytes(bytes(initial_size))
    is_finished = threading.Event()

    def increment_counter(mapping: mmap.mmap) -> int:
        count = 0
        while not is_finished.is_set():
            mapping[:] = (int.from_bytes(mapping[:]) + 1).to_bytes(RECORD_SIZE)
            count += 1
            time.sleep(0.0001)
        return count

    with open(first / "source", "rb") as source, open(first / "file", "r+b") as file:
        with mmap.mmap(file.fileno(), RECORD_SIZE) as mapping:
            with ThreadPoolExecutor(1) as executor, ExitStack() as cleanup:
                cleanup.callback(is_finished.set)
                store_count = executor.submit(increment_counter, mapping)
                for offset in range(RECORD_SIZE, len(content), RECORD_SIZE):
                    write(source.fileno(), file.fileno(), offset)
            mapping.flush()
    expected = store_count.result().to_bytes(RECORD_SIZE) + content[RECORD_SIZE:]
    assert (second / "file").read_bytes()[:len(content)] == expected


def test_store_that_follows_the_data_of_a_running_write_remains(
    mounted_directories: Directories,
) -> None:
    size = 128 * mmap.PAGESIZE
    with open(mounted_directories[0] / "file", "w+b", 0) as file, ThreadPoolExecutor(1) as executor:
        file.truncate(size)
        with mmap.mmap(file.fileno(), 0) as mapping:
            for _ in range(100):
                write = executor.submit(os.pwrite, file.fileno(), b"w" * size, 0)
                while mapping[-1:] != b"w" and not write.done():
                    mapping.madvise(mmap.MADV_DONTNEED)  # The next load reads the page again.
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                mapping[-1:] = b"s"
                assert write.result() == size
                assert os.pread(file.fileno(), 2, size - 2) == b"ws"


def test_fstat_makes_a_new_page_usable_beside_other_calls(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    is_finished = threading.Event()

    def repeat_fstat(descriptor: int) -> None:
        while not is_finished.is_set():
            os.fstat(descriptor)

    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb") as reader:
        with ThreadPoolExecutor(2) as executor, ExitStack() as cleanup:
            cleanup.callback(is_finished.set)
            for _ in range(2):
                executor.submit(repeat_fstat, reader.fileno())
            for _ in range(1000):
                writer.write(bytes(mmap.PAGESIZE))
                assert os.fstat(reader.fileno()).st_size == writer.tell()
                assert get_cached_size(reader.fileno()) == writer.tell()
