"""Open bugs of lock holders whose mount fails. Each test asserts the correct behavior."""

import subprocess

import pytest

from harness import Cluster
from harness.kernel import requires_shared_mappings
from harness.waiting import DEFAULT_TIMEOUT_S
from test_mount_eviction import evict_mount
from test_mount_stores_under_locks import INSERT, count_rows, open_wal_database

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
INCREMENT_SCRIPT = "value=$(cat counter); echo locked; read line; echo $((value + 1)) > counter"


@requires_shared_mappings
@pytest.mark.xfail(reason="SQLite ignores the error of the unlock", strict=False)
def test_sqlite_wal_commit_survives_a_crash_before_its_unlock(cluster: Cluster) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    with open_wal_database(remote_mount / "db", mount / "db") as (connection, run_statement):
        assert run_statement(INSERT.format(size=1))
        assert run_statement(f"mount_pid = {mount.process.pid}")
        assert run_statement(f"exec({KILL_BEFORE_UNLOCK_SCRIPT!r})")
        assert run_statement(INSERT.format(size=1))
        mount.kill()
        assert count_rows(connection) == 2


@pytest.mark.xfail(reason="only the descriptors from before the eviction fail", strict=False)
def test_evicted_lock_holder_loses_no_update(cluster: Cluster) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    (mount / "counter").write_text("0\n")
    command = ["flock", "lock", "sh", "-ec", INCREMENT_SCRIPT]
    with subprocess.Popen(
        command, cwd=mount.path, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as holder:
        assert holder.stdout is not None and holder.stdout.readline() == b"locked\n"
        evict_mount(cluster, mount)
        subprocess.run(
            command, cwd=remote_mount.path, input=b"\n", check=True, timeout=DEFAULT_TIMEOUT_S
        )
        holder.communicate(b"\n", timeout=DEFAULT_TIMEOUT_S)
    assert int((remote_mount / "counter").read_text()) == (2 if holder.returncode == 0 else 1)
