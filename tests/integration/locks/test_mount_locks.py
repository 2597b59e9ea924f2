"""flock and fcntl locks. One process is a different lock owner on each mount."""

import errno
import fcntl
import mmap
import os
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE
from typing import BinaryIO

import pytest

from harness import Cluster
from harness.waiting import wait_until

Directories = tuple[Path, Path]
LockFunction = Callable[[BinaryIO, int], None]
FLOCK_STRUCT = struct.Struct("hhqqi4x")
LOCK_FUNCTIONS: list[LockFunction] = [fcntl.flock, fcntl.lockf]

each_lock_function = pytest.mark.parametrize("set_lock", LOCK_FUNCTIONS)


def open_lock_file(directory: Path) -> BinaryIO:
    return open(directory / "lock", "a+b")


def is_blocked_on(thread_id: int, descriptor: int) -> bool:
    """Return whether the thread sleeps in a system call whose first argument is `descriptor`."""
    return Path(f"/proc/{thread_id}/syscall").read_text().split()[1:2] == [hex(descriptor)]


@each_lock_function
def test_blocked_lock_is_granted_at_close(
    mounted_directories: Directories, set_lock: LockFunction
) -> None:
    holder, waiter = map(open_lock_file, mounted_directories)
    with waiter, ThreadPoolExecutor() as executor:
        with holder:
            set_lock(holder, fcntl.LOCK_SH)
            set_lock(waiter, fcntl.LOCK_SH | fcntl.LOCK_NB)
            with pytest.raises(BlockingIOError):
                set_lock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
            upgrade = executor.submit(set_lock, waiter, fcntl.LOCK_EX)
            with pytest.raises(TimeoutError):
                upgrade.result(timeout=0.2)
        upgrade.result()


@each_lock_function
def test_signal_interrupts_a_lock_wait(
    mounted_directories: Directories, set_lock: LockFunction
) -> None:
    first, second = mounted_directories
    script = (
        "import fcntl, signal, sys\n"
        "signal.signal(signal.SIGALRM, lambda *_: sys.exit(42))\n"
        "signal.setitimer(signal.ITIMER_REAL, 0.3, 10)\n"
        f"fcntl.{set_lock.__name__}(open('lock', 'a'), fcntl.LOCK_EX)\n"
    )
    with open_lock_file(first) as holder:
        set_lock(holder, fcntl.LOCK_EX)
        waiter = subprocess.run([sys.executable, "-c", script], cwd=second, check=False)
    assert waiter.returncode == 42


def test_closing_a_duplicate_releases_range_locks(mounted_directories: Directories) -> None:
    holder, other = map(open_lock_file, mounted_directories)
    with holder, other:
        fcntl.lockf(holder, fcntl.LOCK_EX, 10, 100)
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 0, 110)
        conflict = fcntl.fcntl(other, fcntl.F_GETLK, FLOCK_STRUCT.pack(fcntl.F_RDLCK, 0, 0, 0, 0))
        assert FLOCK_STRUCT.unpack(conflict)[:4] == (fcntl.F_WRLCK, os.SEEK_SET, 100, 10)
        os.close(os.dup(holder.fileno()))
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_open_file_description_lock_ends_at_last_close(mounted_directories: Directories) -> None:
    holder, other = map(open_lock_file, mounted_directories)
    with other:
        with holder:
            fcntl.fcntl(holder, fcntl.F_OFD_SETLK, FLOCK_STRUCT.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
            os.close(os.dup(holder.fileno()))
            with pytest.raises(BlockingIOError):
                fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.lockf(other, fcntl.LOCK_EX)


def set_description_lock(file: BinaryIO) -> None:
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, FLOCK_STRUCT.pack(fcntl.F_WRLCK, 0, 0, 0, 0))


def set_nonblocking_flock(file: BinaryIO) -> None:
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("set_lock", [set_nonblocking_flock, set_description_lock])
def test_nonblocking_lock_succeeds_once_the_close_has_returned(
    mounted_directories: Directories, set_lock: Callable[[BinaryIO], None]
) -> None:
    for _ in range(100):
        files = [open_lock_file(mounted_directories[index]) for index in (0, 1, 0, 1, 1)]
        for file in files:
            with file:
                set_lock(file)


@each_lock_function
def test_queued_request_of_a_killed_process_leaves_no_lock(
    cluster: Cluster, set_lock: LockFunction
) -> None:
    first, second = cluster.mount(), cluster.mount()
    server_names = cluster.list_node_names("metadata")
    script = (
        "import fcntl, sys\n"
        "file = open('lock', 'a')\n"
        "print(file.fileno(), flush=True)\n"
        "sys.stdin.read()\n"
        f"fcntl.{set_lock.__name__}(file, fcntl.LOCK_EX)\n"
    )
    command = [sys.executable, "-c", script]
    process = subprocess.Popen(command, cwd=first.path, stdin=PIPE, stdout=PIPE)
    assert process.stdin and process.stdout
    descriptor = int(process.stdout.readline())
    with process, open_lock_file(first.path) as holder, ThreadPoolExecutor(1) as executor:
        set_lock(holder, fcntl.LOCK_EX)
        thread_id = executor.submit(threading.get_native_id).result()
        cluster.pause_nodes(*server_names)
        try:
            unlock = executor.submit(set_lock, holder, fcntl.LOCK_UN)
            wait_until(lambda: is_blocked_on(thread_id, holder.fileno()), "the unlock is sent")
            process.stdin.close()
            wait_until(lambda: is_blocked_on(process.pid, descriptor), "the request is queued")
            process.kill()
            descriptor_path = f"/proc/{process.pid}/fd/{descriptor}"
            wait_until(lambda: not os.path.lexists(descriptor_path), "the process closes its files")
            time.sleep(0.1)  # The mount reads the flush and the release.
        finally:
            cluster.resume_nodes(*server_names)
            process.kill()
        unlock.result()
        process.wait()
        with open_lock_file(second.path) as other:
            for file in holder, other:  # The request of `holder` follows the queued one.
                set_lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                set_lock(file, fcntl.LOCK_UN)


def test_locks_survive_a_failover_and_end_with_an_eviction(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    with open_lock_file(first.path) as holder, open_lock_file(second.path) as other:
        for set_lock in LOCK_FUNCTIONS:
            set_lock(holder, fcntl.LOCK_EX)
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        for set_lock in LOCK_FUNCTIONS:
            with pytest.raises(BlockingIOError):
                set_lock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        first.pause()  # A running mount would reclaim the locks that nobody has taken yet.
        try:
            for set_lock in LOCK_FUNCTIONS:
                set_lock(other, fcntl.LOCK_EX)
        finally:
            first.resume()
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            os.write(holder.fileno(), b"unprotected")


def test_flock_ends_with_a_close_during_readahead(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    for name in map(str, range(20)):
        (second / name).write_bytes(b"x" * (4 << 20))
        with open(second / name, "rb") as successor:
            with open(first / name, "rb") as holder:
                fcntl.flock(holder, fcntl.LOCK_EX)
                with mmap.mmap(holder.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                    mapping.madvise(mmap.MADV_WILLNEED)
            fcntl.flock(successor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        (second / name).unlink()


def test_unlock_before_the_last_byte_keeps_that_byte(mounted_directories: Directories) -> None:
    max_offset = (1 << 63) - 1
    holder, other = map(open_lock_file, mounted_directories)
    with holder, other:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        fcntl.lockf(holder, fcntl.LOCK_UN, max_offset, 0)
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, max_offset, 0)
        with pytest.raises(BlockingIOError):
            fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, max_offset)
