"""A lock holder whose client is evicted or killed keeps its lock, or loses no update silently."""

import errno
import fcntl
import os
import signal
import sqlite3
import subprocess
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from harness.waiting import DEFAULT_TIMEOUT_S
from locks.test_mount_stores_under_locks import CONNECT, INSERT, count_rows
from mounts.test_mount_eviction import evict_mount, start_mapper

# Replaces SQLite's fcntl, to send SIGKILL to `mount_pid` before the unlock of the WAL write lock.
KILL_BEFORE_UNLOCK_SCRIPT = """
import _sqlite3, fcntl, signal, struct
from ctypes import CDLL, CFUNCTYPE, c_char_p, c_int, c_void_p, string_at
WAL_WRITE_LOCK_OFFSET, SET_SYSTEM_CALL_INDEX = 120, 18
library = CDLL(getattr(_sqlite3, "__file__", None))
@CFUNCTYPE(c_int, c_int, c_int, c_void_p)
def call_fcntl(descriptor, command, argument):
    if command == fcntl.F_SETLK:
        lock_type, _, offset = struct.unpack("hhq", string_at(argument, 16))
        if (lock_type, offset) == (fcntl.F_UNLCK, WAL_WRITE_LOCK_OFFSET):
            os.kill(mount_pid, signal.SIGKILL)
    return library.fcntl(descriptor, command, c_void_p(argument))
library.sqlite3_vfs_find.restype = c_void_p
vfs = library.sqlite3_vfs_find(None)
address = (c_void_p * 19).from_address(vfs)[SET_SYSTEM_CALL_INDEX]
assert CFUNCTYPE(c_int, c_void_p, c_char_p, c_void_p)(address)(vfs, b"fcntl", call_fcntl) == 0
"""
INCREMENT_SCRIPT = (
    'value=$(cat counter); echo locked; read line; echo $((value + 1)) > "$PWD/counter"'
)
FLOCK_COMMANDS = {
    "command": ["flock", "lock", "sh", "-ec", INCREMENT_SCRIPT],
    "close": ["flock", "--close", "lock", "sh", "-ec", INCREMENT_SCRIPT],
    "descriptor": ["sh", "-ec", f"exec 9> lock; flock 9; {INCREMENT_SCRIPT}"],
}


@contextmanager
def start_increment(directory: Path, form: str = "command") -> Iterator[subprocess.Popen[bytes]]:
    """Yields the process once it has the lock and has read the counter. It ends with the block."""
    with subprocess.Popen(
        FLOCK_COMMANDS[form], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        assert process.stdout is not None and process.stdout.readline() == b"locked\n"
        yield process
        process.communicate(b"\n", timeout=DEFAULT_TIMEOUT_S)


def run_increments(directories: Iterable[Path]) -> None:
    for directory in directories:
        with start_increment(directory) as process:
            pass
        assert process.returncode == 0


def test_flock_command_keeps_an_uncontended_lock(cluster: Cluster) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    (mount / "counter").write_text("0\n")
    with start_increment(mount.path) as holder:
        evict_mount(cluster, mount)
        (mount / "unrelated").touch()
        with open(remote_mount / "lock") as file, pytest.raises(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    assert holder.returncode == 0
    run_increments([remote_mount.path])
    assert (mount / "counter").read_text() == "2\n"


def test_flock_command_fails_after_another_client_took_its_lock(cluster: Cluster) -> None:
    """One eviction serves all forms, because a paused mount delays it by a lease."""
    mount, remote_mount = cluster.mount(), cluster.mount()
    with ExitStack() as stack:
        holders = {}
        for form in FLOCK_COMMANDS:
            (mount / form).mkdir()
            (mount / form / "counter").write_text("0\n")
            holders[form] = stack.enter_context(start_increment(mount / form, form))
        evict_mount(cluster, mount, lambda: run_increments(remote_mount / f for f in holders))
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            (mount / "unrelated").touch()

        holder_id = str(holders["command"].pid)
        wait_until(
            lambda: any(
                holder_id in line.split() and line.endswith(" /command/lock")
                for line in cluster.run("client", "list").stdout.splitlines()
            ),
            "the list names the lost lock",
        )
        clients = cluster.run_json("client", "list")
        assert sorted(client["lost_lock_count"] for client in clients) == [0, len(holders)]
    for form, holder in holders.items():
        assert holder.returncode != 0
        assert (remote_mount / form / "counter").read_text() == "1\n"
    wait_until(lambda: subprocess.call(["touch", mount / "new"]) == 0, "the fence has ended")


def test_library_client_is_fenced_until_it_closes_the_locked_file(cluster: Cluster) -> None:
    with (
        Client(cluster.config_path) as holder,
        Client(cluster.config_path) as other,
        other.open_raw("/lock", os.O_RDWR | os.O_CREAT) as other_file,
        ThreadPoolExecutor() as executor,
    ):
        with holder.open_raw("/lock", os.O_RDWR) as file:
            file.set_lock(fcntl.F_WRLCK)
            executor.submit(other_file.set_lock, fcntl.F_WRLCK)

            def is_fenced() -> bool:
                """The holder can reclaim its lock before the waiter takes it."""
                cluster.run("client", "evict", holder.get_instance_id())
                with pytest.raises(OSError, match="evicted"):
                    while True:
                        file.pread(1, 0)
                try:
                    holder.chmod("/lock", 0o644)
                except OSError as error:
                    assert error.errno == errno.EIO
                    return True
                return False

            wait_until(is_fenced, "the waiter has taken the lock")
        holder.mkdir("/directory")


def test_sqlite_does_not_replace_another_clients_rollback_journal(cluster: Cluster) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    remote_path = remote_mount / "db"
    with closing(sqlite3.connect(remote_path, isolation_level=None, timeout=120)) as connection:
        connection.execute("CREATE TABLE samples (content)")
        with start_mapper(mount / "db", 0) as run_statement:
            assert run_statement(f"{CONNECT}; database.execute('BEGIN IMMEDIATE')")
            assert run_statement("database.execute('SELECT * FROM samples').fetchall()")
            evict_mount(
                cluster,
                mount,
                lambda: connection.executescript("BEGIN; INSERT INTO samples VALUES (1)"),
            )
            journal = (remote_mount / "db-journal").read_bytes()
            assert run_statement("import pytest")
            assert run_statement(f"with pytest.raises(sqlite3.Error): {INSERT.format(size=1)}")
            assert run_statement("database.close()")
        assert (remote_mount / "db-journal").read_bytes() == journal
        connection.execute("COMMIT")
        assert count_rows(connection) == 1


@requires_shared_mappings
def test_sqlite_wal_commit_survives_a_crash_before_its_unlock(cluster: Cluster) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    remote_path = remote_mount / "db"
    with closing(sqlite3.connect(remote_path)) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE samples (content)")
    with start_mapper(remote_path, -signal.SIGBUS) as run_remotely:
        assert run_remotely(f"{CONNECT}; {INSERT.format(size=1)}")
        with start_mapper(mount / "db", 0) as run_statement:
            assert run_statement(f"{CONNECT}; mount_pid = {mount.process.pid}")
            assert run_statement("database.execute('SELECT * FROM samples').fetchall()")
            assert run_statement(f"exec({KILL_BEFORE_UNLOCK_SCRIPT!r})")
            assert run_statement(INSERT.format(size=1))
            assert not run_statement("os._exit(0)")
        mount.kill()
        # A newcomer would trust the WAL index, which lacks the commit. So would a checkpoint.
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            (remote_mount / "db-shm").read_bytes()
        assert not run_remotely("database.close()")
    with closing(sqlite3.connect(remote_path)) as connection:
        assert count_rows(connection) == 2
