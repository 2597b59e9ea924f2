"""A mount accesses a caller's memory only during its call, and only that caller waits for it."""

import mmap
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from subprocess import PIPE

import pytest

from harness import Cluster, Mount, wait_until
from harness.kernel import is_in_request, requires_kernel_stacks, requires_shared_mappings
from harness.static_file_system import mount_static_file_system

pytestmark = [requires_kernel_stacks, requires_shared_mappings]

PRELUDE = """
import ctypes, mmap, os, sys, threading
BUFFER_ADDRESS, MAP_FIXED = 0x2000_0000_0000, 0x10
libc = ctypes.CDLL(None)
def map_buffer(flags, descriptor=-1):
    libc.mmap(ctypes.c_void_p(BUFFER_ADDRESS), mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE,
              flags | MAP_FIXED, descriptor, ctypes.c_long(0))
def wait_for_step():
    os.write(1, b"\\n")
    os.read(0, 1)
"""
# The mount copies the data of this read itself, because a mapping was written back before it.
# During the read, a second thread replaces the buffer with a slow file, and then calls execve.
READER = PRELUDE + """
def replace_buffer_and_execute():
    os.read(0, 1)
    map_buffer(mmap.MAP_PRIVATE, slow_file)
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
libc.pread(source, ctypes.c_void_p(BUFFER_ADDRESS), mmap.PAGESIZE, ctypes.c_long(0))
"""
NEXT_PROGRAM = PRELUDE + """
map_buffer(mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
wait_for_step()
print(mmap.PAGESIZE - ctypes.string_at(BUFFER_ADDRESS, mmap.PAGESIZE).count(0))
"""


@pytest.fixture
def slow_mount() -> Iterator[Mount]:
    with mount_static_file_system(bytes(mmap.PAGESIZE)) as mount:
        yield mount


@contextmanager
def pause_mount(mount: Mount) -> Iterator[None]:
    mount.pause()
    try:
        yield
    finally:
        mount.resume()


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
        (mount / name).write_bytes(b"x" * mmap.PAGESIZE)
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
