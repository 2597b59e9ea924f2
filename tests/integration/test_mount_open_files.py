"""Calls that the kernel answers from its cache of an open file, after another client's change."""

import mmap
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import epochfs
from harness import Cluster
from harness.kernel import KERNEL_VERSION
from harness.system_calls import read_with_aio
from harness.waiting import DEFAULT_TIMEOUT_S, wait_until

Directories = tuple[Path, Path]
PAGE_SIZE = mmap.PAGESIZE
ROUND_COUNT = 20
USER_ID = 61001

requires_shared_mappings = pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="needs Linux 6.6")


def read_with_sendfile(descriptor: int, size: int, offset: int) -> bytes:
    with open(os.memfd_create("copy"), "r+b", 0) as target:
        os.sendfile(target.fileno(), descriptor, offset, size)
        return os.pread(target.fileno(), size, 0)


@pytest.mark.parametrize("source_mode", ["rb", "r+b"])
@pytest.mark.parametrize("call", ["sendfile", "copy_file_range", "aio"])
def test_copy_at_the_end_includes_each_append(
    mounted_directories: Directories, call: str, source_mode: str
) -> None:
    def copy_range(size: int, offset: int) -> bytes:
        if call == "copy_file_range":
            copied_size = os.copy_file_range(source.fileno(), target.fileno(), size, offset, 0)
            return os.pread(target.fileno(), copied_size, 0)
        return (read_with_aio if call == "aio" else read_with_sendfile)(
            source.fileno(), size, offset
        )

    first, second = mounted_directories
    with open(first / "source", "wb", 0) as writer, open(second / "target", "w+b", 0) as target:
        with open(second / "source", source_mode, 0) as source:
            for index in range(ROUND_COUNT):
                data = bytes([index + 1]) * 1500
                writer.write(data)
                assert copy_range(PAGE_SIZE, index * len(data)) == data


def test_cached_pages_show_each_kind_of_change(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb", 0) as reader:
        for index in range(ROUND_COUNT):
            for data in (b"old", bytes([index]) * 5):
                os.pwrite(writer.fileno(), data, 0)
                assert read_with_sendfile(reader.fileno(), PAGE_SIZE, 0) == data
            for size, expected in ((1, data[:1]), (2, data[:1] + b"\0")):
                writer.truncate(size)
                assert read_with_sendfile(reader.fileno(), PAGE_SIZE, 0) == expected
            open(first / "file", "wb").close()
            assert read_with_sendfile(reader.fileno(), PAGE_SIZE, 0) == b""


@requires_shared_mappings
@pytest.mark.parametrize("change", ["write", "store"])
def test_read_only_mapping_shows_each_change(mounted_directories: Directories, change: str) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(bytes(PAGE_SIZE))
    with open(first / "file", "r+b", 0) as writer, open(second / "file", "rb", 0) as reader:
        with mmap.mmap(writer.fileno(), 0) as writable:
            with mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as readable:
                for value in range(1, ROUND_COUNT):
                    assert readable[0] == value - 1
                    if change == "write":
                        os.pwrite(writer.fileno(), bytes([value]), 0)
                    else:
                        writable[0] = value
                    assert readable[0] == value


@requires_shared_mappings
def test_append_under_a_page_grant_reaches_a_later_reader(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(bytes(PAGE_SIZE))
    with open(first / "file", "r+b", 0) as writer, mmap.mmap(writer.fileno(), 0) as mapping:
        mapping[0] = 1
        with open(second / "file", "rb", 0) as reader:
            os.pwrite(writer.fileno(), b"new", PAGE_SIZE)
            assert read_with_sendfile(reader.fileno(), PAGE_SIZE, PAGE_SIZE) == b"new"


@requires_shared_mappings
@pytest.mark.parametrize("open_flags", [os.O_RDONLY, os.O_RDWR])
def test_load_from_an_appended_page_succeeds(
    mounted_directories: Directories, open_flags: int
) -> None:
    script = f"""
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
writer = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
reader = os.open(sys.argv[2], {open_flags})
size = ctypes.c_size_t({ROUND_COUNT * PAGE_SIZE})
address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, reader, ctypes.c_long(0))
for index in range({ROUND_COUNT}):
    os.write(writer, b"x" * {PAGE_SIZE})
    assert ctypes.string_at(address + index * {PAGE_SIZE}, 1) == b"x"
"""
    paths = [directory / "file" for directory in mounted_directories]
    subprocess.run([sys.executable, "-c", script, *paths], check=True, timeout=DEFAULT_TIMEOUT_S)


def test_position_follows_the_appends_and_truncations_of_another_client(
    mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    with open(first / "file", "ab", 0) as other, open(second / "file", "ab", 0) as file:
        for index in range(ROUND_COUNT):
            other.write(b"other")
            file.write(b"own")
            assert file.tell() == index + len(b"otherown")
            other.truncate(index)
            file.write(b"x")
            assert file.tell() == index + 1


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_new_owner_can_change_the_mode_by_descriptor(mounted_directories: Directories) -> None:
    script = f"""
import os, sys
descriptor = os.open(sys.argv[2], os.O_RDONLY | os.O_CREAT)
for user_id in range({USER_ID}, {USER_ID} + 5):
    os.chown(sys.argv[1], user_id, -1)
    os.seteuid(user_id)
    os.fchmod(descriptor, 0o640)
    os.seteuid(0)
"""
    paths = [directory / "file" for directory in mounted_directories]
    subprocess.run([sys.executable, "-c", script, *paths], check=True, timeout=DEFAULT_TIMEOUT_S)


def test_write_of_a_library_client_waits_for_a_paused_reader(cluster: Cluster) -> None:
    mount = cluster.mount()
    with epochfs.Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        with client.open_raw("/file", os.O_WRONLY | os.O_CREAT) as writer:
            with open(mount / "file", "rb", 0) as reader:
                writer.write(b"old")  # The mount has no cache grant afterwards.
                mount.pause()
                try:
                    write = executor.submit(writer.write, b"new")
                    assert not wait([write], timeout=0.3).done
                finally:
                    mount.resume()
                write.result(DEFAULT_TIMEOUT_S)
                assert read_with_sendfile(reader.fileno(), PAGE_SIZE, 3) == b"new"


@pytest.mark.skipif(os.geteuid() != 0, reason="requires ptrace access and a kernel stack")
def test_truncation_reaches_a_mount_whose_root_is_locked(cluster: Cluster) -> None:
    first, second, paused = cluster.mount(), cluster.mount(), cluster.mount()
    (first / "file").write_bytes(b"abcdef")
    with open(first / "file", "ab", 0) as other, open(second / "file", "ab", 0) as file:
        with ThreadPoolExecutor(1) as executor:
            stack_path = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/stack")
            assert not (paused / "directory").exists()
            paused.pause()  # Its grant blocks the mkdir, which has the kernel's lock on the root.
            try:
                mkdir = executor.submit(os.mkdir, second / "directory")
                wait_until(lambda: "fuse_mkdir" in stack_path.read_text(), "mkdir has a request")
                other.truncate(2)
                file.write(b"x")
                assert file.tell() == 3
            finally:
                paused.resume()
            mkdir.result()
