"""Cycles of waits for fcntl locks. One process is a different lock owner on each mount."""

import errno
import fcntl
import signal
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path
from typing import BinaryIO

import pytest

from harness import Cluster
from harness.waiting import DEFAULT_TIMEOUT_S
from locks.test_mount_locks import FLOCK_STRUCT, Directories, open_lock_file


def set_byte_lock(file: BinaryIO, command: int, lock_type: int, offset: int) -> int | None:
    """Return the errno, or 0."""
    try:
        fcntl.fcntl(file, command, FLOCK_STRUCT.pack(lock_type, 0, offset, 1, 0))
    except OSError as error:
        return error.errno
    return 0


def run_lock_cycle(
    directories: Sequence[Path], names: Sequence[str], command: int, timeout_s: float
) -> list[int]:
    """Owner i holds byte i of names[i] in directories[i], and waits for that of the next owner.

    All unlock after the first wait has ended or `timeout_s`. Return the errnos of the failed waits.
    """
    with ExitStack() as stack:
        held_files = [
            stack.enter_context(open(directory / name, "a+b"))
            for directory, name in zip(directories, names)
        ]
        offsets = [*range(1, len(names)), 0]
        requested_files = [
            stack.enter_context(open(directory / names[offset], "a+b"))
            for directory, offset in zip(directories, offsets)
        ]
        for offset, file in enumerate(held_files):
            assert set_byte_lock(file, command, fcntl.F_WRLCK, offset) == 0
        executor = stack.enter_context(ThreadPoolExecutor())
        attempts = [
            executor.submit(set_byte_lock, file, command, fcntl.F_WRLCK, offset)
            for file, offset in zip(requested_files, offsets)
        ]
        wait(attempts, timeout_s, FIRST_COMPLETED)
        for offset, file in enumerate(held_files):
            set_byte_lock(file, command, fcntl.F_UNLCK, offset)
    return [error_number for attempt in attempts if (error_number := attempt.result())]


@pytest.mark.parametrize("names", ["aa", "ab", "abc"])
def test_one_wait_of_a_deadlock_fails(
    shared_cluster: Cluster, mounted_directories: Directories, names: str
) -> None:
    directories = list(mounted_directories)
    if len(names) > len(directories):
        directories.append(shared_cluster.mount() / directories[0].name)
    for _ in range(20):
        errors = run_lock_cycle(directories, names, fcntl.F_SETLKW, DEFAULT_TIMEOUT_S)
        assert errors == [errno.EDEADLK]


def test_cycle_of_description_locks_is_no_deadlock(mounted_directories: Directories) -> None:
    assert run_lock_cycle(mounted_directories, "aa", fcntl.F_OFD_SETLKW, timeout_s=1) == []


def test_interrupted_wait_is_not_part_of_a_deadlock(mounted_directories: Directories) -> None:
    def raise_timeout(*_: object) -> None:
        raise TimeoutError

    first, second = map(open_lock_file, mounted_directories)
    with first, second, ExitStack() as stack:
        stack.callback(signal.setitimer, signal.ITIMER_REAL, *signal.getitimer(signal.ITIMER_REAL))
        stack.callback(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, raise_timeout))
        for offset, file in enumerate((first, second)):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
        for offset, file in 5 * list(enumerate((second, first))):
            with pytest.raises(TimeoutError):
                signal.setitimer(signal.ITIMER_REAL, 0.1)
                fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
