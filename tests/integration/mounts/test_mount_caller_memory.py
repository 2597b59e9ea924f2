"""A mount accesses a caller's memory only during its call, and only that caller waits for it."""

import ctypes
import mmap
import multiprocessing
import os
import signal
import struct
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from subprocess import PIPE

import pytest

from harness import Cluster, Mount, wait_until
from harness.kernel import is_in_request, requires_kernel_stacks, requires_shared_mappings
from harness.sanitizers import read_sanitizers
from harness.static_file_system import mount_static_file_system
from harness.system_calls import IOCB_CMD_PWRITEV, IOCB_STRUCT, get_address, get_aio_context
from metadata.test_bounded_memory import get_peak_resident_mib
from mounts.test_mount_delayed_threads import pause_mount

pytestmark = [requires_kernel_stacks, requires_shared_mappings]

PRELUDE = """
import ctypes, mmap, os, sys, threading
BUFFER_ADDRESS, BUFFER_SIZE = 0x2000_0000_0000, 2 * mmap.PAGESIZE
MAP_FIXED, MREMAP_MAYMOVE_AND_FIXED = 0x10, 3
libc = ctypes.CDLL(None)
def map_buffer(flags, descriptor=-1):
    libc.mmap(ctypes.c_void_p(BUFFER_ADDRESS), BUFFER_SIZE, mmap.PROT_READ | mmap.PROT_WRITE,
              flags | MAP_FIXED, descriptor, ctypes.c_long(0))
def wait_for_step():
    os.write(1, b"\\n")
    os.read(0, 1)
"""
# The mount copies the data of this read itself, because a mapping was written back before it.
# During the read, a second thread replaces the buffer with a page of a slow file and one of that
# mapping, and then calls execve.
READER = PRELUDE + """
def replace_buffer_and_execute():
    os.read(0, 1)
    map_buffer(mmap.MAP_PRIVATE, slow_file)
    libc.mremap(ctypes.byref(ctypes.c_char.from_buffer(mapping)), mmap.PAGESIZE, mmap.PAGESIZE,
                MREMAP_MAYMOVE_AND_FIXED, ctypes.c_void_p(BUFFER_ADDRESS + mmap.PAGESIZE))
    wait_for_step()
    os.execv(sys.executable, [sys.executable, "-c", sys.argv[2]])
source, mapped_file = os.open("source", os.O_RDONLY), os.open("mapped", os.O_RDWR)
slow_file = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(mapped_file, 0)
mapping[0] = 1
mapping.flush()
map_buffer(mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
wait_for_step()
threading.Thread(target=replace_buffer_and_execute).start()
libc.pread(source, ctypes.c_void_p(BUFFER_ADDRESS), BUFFER_SIZE, ctypes.c_long(0))
"""
NEXT_PROGRAM = PRELUDE + """
map_buffer(mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
wait_for_step()
print(BUFFER_SIZE - ctypes.string_at(BUFFER_ADDRESS, BUFFER_SIZE).count(0))
"""


@pytest.fixture
def slow_mount() -> Iterator[Mount]:
    with mount_static_file_system(bytes(mmap.PAGESIZE)) as mount:
        yield mount


def count_memory_accesses(mount: Mount) -> int:
    """Return the number of threads that are blocked in process_vm_readv or process_vm_writev."""
    thread_count = 0
    for path in Path(f"/proc/{mount.process.pid}/task").glob("*/stack"):
        with suppress(FileNotFoundError, ProcessLookupError):
            thread_count += "process_vm_rw" in path.read_text()
    return thread_count


def test_killed_read_stores_nothing_in_the_next_program(
    shared_cluster: Cluster, slow_mount: Mount
) -> None:
    mount = shared_cluster.mount()
    for name in ("source", "mapped"):
        (mount / name).write_bytes(b"x" * 2 * mmap.PAGESIZE)
    command = [sys.executable, "-c", READER, str(slow_mount / "source"), NEXT_PROGRAM]
    with subprocess.Popen(command, cwd=mount.path, stdin=PIPE, stdout=PIPE, bufsize=0) as reader:
        assert reader.stdin is not None and reader.stdout is not None and reader.stdout.readline()
        with pause_mount(slow_mount):
            with pause_mount(mount):
                reader.stdin.write(b"\n")
                wait_until(lambda: is_in_request(reader.pid, "fuse_direct_io"), "the read is sent")
                reader.stdin.write(b"\n")
                assert reader.stdout.readline()
            wait_until(lambda: count_memory_accesses(mount), "the mount waits for the buffer")
            reader.stdin.write(b"\n")
            assert reader.stdout.readline()
        wait_until(lambda: not count_memory_accesses(mount), "the page fault has ended")
        mount.process.terminate()  # It waits for its workers.
        mount.process.wait()
        changed_count, _ = reader.communicate(b"\n")
    assert int(changed_count) == 0


def test_plain_read_fills_an_inherited_page_that_is_loaded_again(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], request: pytest.FixtureRequest
) -> None:
    first, second = mounted_directories
    holder = shared_cluster.mount()
    for name in ("source", "target"):
        (first / name).write_bytes(bytes(4))
    signals = []
    old_handler = signal.signal(signal.SIGBUS, lambda number, frame: signals.append(number))
    request.addfinalizer(lambda: signal.signal(signal.SIGBUS, old_handler or signal.SIG_DFL))
    with (
        open(first / "target", "r+b") as target,
        mmap.mmap(target.fileno(), 0) as mapping,
        open(first / "source", "rb", 0) as source,
        open(holder / first.name / "source", "r+b") as held_source,
        mmap.mmap(held_source.fileno(), 0) as held_mapping,
    ):
        mapping[:1] = b"s"
        held_mapping[:] = b"data"
        worker = multiprocessing.get_context("fork").Process(
            target=lambda: os.preadv(source.fileno(), [memoryview(mapping)[1:]], 0)
        )
        with pause_mount(holder):  # The read waits for its stores.
            worker.start()
            wait_until(lambda: is_in_request(worker.pid or 0, "fuse_direct_io"), "the read is sent")
            (second / "target").read_bytes()
            assert mapping[:1] == b"s"
        worker.join()
        expected = b"s" + source.read(3)
        assert mapping[:] == expected
        mapping.flush()
    assert ((second / "target").read_bytes(), signals) == (expected, [])


@pytest.mark.skipif(bool(read_sanitizers()), reason="a sanitizer keeps freed memory")
def test_buffer_lists_of_an_aio_batch_are_not_in_memory_at_once(shared_cluster: Cluster) -> None:
    entry_count, buffer_count = 16_384, 1024  # The lists have 256 MiB.
    mount = shared_cluster.mount()
    data = bytearray(b"ab")
    lists = [bytearray(struct.pack("PN", get_address(data) + index, 1)) * buffer_count
             for index in range(2)]
    with open(mount / "batch", "wb", 0) as file:
        first_write, other_write = (
            IOCB_STRUCT.pack(0, IOCB_CMD_PWRITEV, file.fileno(), get_address(each), buffer_count, 0)
            for each in lists
        )
        writes = bytearray(first_write + other_write * entry_count)
        addresses = [
            get_address(writes) + offset for offset in range(0, len(writes), len(first_write))
        ]
        addresses.insert(1, 0)  # The kernel stops here.
        batch = (ctypes.c_void_p * len(addresses))(*addresses)
        libaio, context = get_aio_context(threading.get_native_id(), 1)
        initial_mib = get_peak_resident_mib(mount.process.pid)
        assert libaio.io_submit(context, ctypes.c_long(len(batch)), batch) == 1
    assert get_peak_resident_mib(mount.process.pid) - initial_mib < 128
    assert (mount / "batch").read_bytes() == b"a" * buffer_count
