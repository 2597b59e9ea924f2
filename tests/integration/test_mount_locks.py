"""flock and fcntl locks. One process is a different lock owner on each mount."""

import errno
import fcntl
import os
import struct
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

import pytest

from harness import Cluster

Directories = tuple[Path, Path]
LockFunction = Callable[[BinaryIO, int], None]
FLOCK_STRUCT = struct.Struct("hhqqi4x")
LOCK_FUNCTIONS: list[LockFunction] = [fcntl.flock, fcntl.lockf]

each_lock_function = pytest.mark.parametrize("set_lock", LOCK_FUNCTIONS)


def open_lock_file(directory: Path) -> BinaryIO:
    return open(directory / "lock", "a+b")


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


def test_locks_survive_a_failover_and_end_with_an_eviction(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    with open_lock_file(first.path) as holder, open_lock_file(second.path) as other:
        for set_lock in LOCK_FUNCTIONS:
            set_lock(holder, fcntl.LOCK_EX)
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        for set_lock in LOCK_FUNCTIONS:
            with pytest.raises(BlockingIOError):
                set_lock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        cluster.run("client", "evict", *cluster.list_instance_ids(first.path))
        for set_lock in LOCK_FUNCTIONS:
            set_lock(other, fcntl.LOCK_EX)
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            os.write(holder.fileno(), b"unprotected")
