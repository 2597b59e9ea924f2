"""The kernel's id of a lock owner is an address, which the next owner on the same CPU reuses."""

import ctypes
import fcntl
import mmap
import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.kernel import requires_shared_mappings
from harness.system_calls import libc
from locks.test_mount_locks import Directories, set_description_lock
from mounts.test_mount_eviction import start_mapper

pytestmark = requires_shared_mappings

SUCCESSOR_COUNT = 8
# Starts a child that locks the byte at `offset`, reports that, and waits for a signal.
START_HOLDER = (
    "children.append(os.fork() or lockf(descriptor, LOCK_EX, 1, offset) "
    "or os.write(pipe[1], b'.') and signal.pause())"
)
KILL_CHILD = "os.kill(children[-1], signal.SIGKILL); os.waitpid(children.pop(), 0)"


@pytest.fixture
def single_cpu() -> Iterator[None]:
    """Children inherit it, so request this fixture after those that start servers."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cpus)})
    yield
    os.sched_setaffinity(0, cpus)


def test_description_lock_that_a_mapping_keeps_excludes_later_opens(
    mounted_directories: Directories, single_cpu: None
) -> None:
    path, remote_path = (directory / "file" for directory in mounted_directories)
    path.write_bytes(b"a")
    map_file = ctypes.CFUNCTYPE(ctypes.c_void_p, *[ctypes.c_long] * 6)(("mmap", libc))
    for _ in range(10):
        with open(path, "r+b") as holder:
            set_description_lock(holder)
            # Python's mmap module would keep a duplicate of the descriptor.
            address = map_file(0, 1, mmap.PROT_READ, mmap.MAP_SHARED, holder.fileno(), 0)
        try:
            for other_path in path, path, remote_path:
                with open(other_path, "r+b") as other, pytest.raises(BlockingIOError):
                    set_description_lock(other)
        finally:
            libc.munmap(ctypes.c_void_p(address), 1)


def is_lockable(descriptor: int, offset: int) -> bool:
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
    except BlockingIOError:
        return False
    return True


def test_exit_of_a_killed_process_releases_only_its_own_locks(cluster: Cluster) -> None:
    """The process's flush waits for a writeback, which waits for the paused storage nodes."""
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    remote_path.write_bytes(b"a")
    storage_ids = [node.pid for node in cluster.list_nodes("storage") if node.pid]
    with ExitStack() as stack:
        remote_descriptor = stack.enter_context(open(remote_path, "r+b")).fileno()
        run_statement = stack.enter_context(start_mapper(mount / "file", 0))
        stack.callback(run_statement, f"while children: {KILL_CHILD}")
        assert run_statement(
            "import signal; from fcntl import *; children, pipe = [], os.pipe(); "
            "os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})"
        )
        assert run_statement(f"offset = 100; {START_HOLDER}; os.read(pipe[0], 1)")
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[0] = 1")
        with ThreadPoolExecutor(1) as executor:
            for process_id in storage_ids:
                os.kill(process_id, signal.SIGSTOP)
            try:
                assert run_statement(KILL_CHILD)
                probe = executor.submit(is_lockable, remote_descriptor, 100)
                assert run_statement(f"for offset in range({SUCCESSOR_COUNT}): {START_HOLDER}")
            finally:
                for process_id in storage_ids:
                    os.kill(process_id, signal.SIGCONT)
            assert probe.result()
        assert run_statement("for _ in children: os.read(pipe[0], 1)")
        assert run_statement("os.fsync(descriptor)")
        assert not any(is_lockable(remote_descriptor, index) for index in range(SUCCESSOR_COUNT))
