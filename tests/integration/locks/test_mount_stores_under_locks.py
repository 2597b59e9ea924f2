"""An unlock first writes back the stores to the file's mappings, on which SQLite's WAL relies."""

import errno
import mmap
import os
import sqlite3
import subprocess
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.hidden_connection import get_hidden_connection
from harness.kernel import requires_shared_mappings
from harness.mount import Mount
from mounts.test_mount_eviction import evict_mount, start_mapper

pytestmark = requires_shared_mappings

CONNECT = "import sqlite3; database = sqlite3.connect(sys.argv[1], isolation_level=None)"
INSERT = "database.execute('INSERT INTO samples VALUES (randomblob({size}))')"
# The statement that takes an exclusive lock, and the one that ends it.
LOCK_STATEMENTS = {
    "range_unlock": ("lockf(descriptor, LOCK_EX, 1)", "lockf(descriptor, LOCK_UN, 1)"),
    "range_downgrade": ("lockf(descriptor, LOCK_EX, 1)", "lockf(descriptor, LOCK_SH, 1)"),
    "flock_unlock": ("flock(descriptor, LOCK_EX)", "flock(descriptor, LOCK_UN)"),
    "close": ("lockf(descriptor, LOCK_EX, 1)", "os.close(descriptor)"),
}


@contextmanager
def open_wal_database(
    remote_path: Path, path: Path
) -> Iterator[tuple[sqlite3.Connection, Callable[[str], bool]]]:
    """Yields a connection to `remote_path`, and `run_statement` of a process that uses `path`."""
    with closing(sqlite3.connect(remote_path, isolation_level=None, timeout=120)) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE samples (content)")
        with start_mapper(path, 0) as run_statement:
            assert run_statement(CONNECT)
            yield connection, run_statement
            assert not run_statement("os._exit(0)")  # A close would run a checkpoint.


def count_rows(connection: sqlite3.Connection) -> int:
    assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    return int(connection.execute("SELECT count(*) FROM samples").fetchone()[0])


def fill_data_pool(cluster: Cluster, mount: Mount) -> None:
    (mount / "filler").write_bytes(bytes(2 << 20))
    cluster.run("pool", "set-quota", "data", "1MiB")
    wait_until(lambda: os.statvfs(mount.path).f_bavail == 0, "the shard reports no free space")


@pytest.mark.parametrize("lock_kind", LOCK_STATEMENTS)
def test_store_before_an_unlock_survives_a_mount_crash(cluster: Cluster, lock_kind: str) -> None:
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    remote_path.write_bytes(bytes(mmap.PAGESIZE))
    lock_statement, unlock_statement = LOCK_STATEMENTS[lock_kind]
    with start_mapper(mount / "file", 0) as run_statement:
        assert run_statement("from fcntl import *; mapping = mmap.mmap(descriptor, 0)")
        assert run_statement(f"{lock_statement}; mapping[0] = 1; {unlock_statement}")
        instance_ids = cluster.list_instance_ids(mount.path)
        mount.kill()
        cluster.run("client", "evict", *instance_ids, check=False)  # Shortens the next read.
        assert remote_path.read_bytes()[0] == 1


@pytest.mark.parametrize("row_size", [100, 200_000])  # The latter causes a checkpoint.
def test_sqlite_wal_commits_survive_an_eviction(cluster: Cluster, row_size: int) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    with open_wal_database(remote_mount / "db", mount / "db") as (connection, run_statement):
        for _ in range(30):
            assert run_statement(INSERT.format(size=row_size))
        evict_mount(cluster, mount)
        assert count_rows(connection) == 30


def test_store_before_an_unlock_on_a_full_pool_survives_an_eviction(cluster: Cluster) -> None:
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    remote_path.write_bytes(b"\0")
    with start_mapper(mount / "file", 0) as run_statement:
        assert run_statement("import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)")
        assert run_statement("from fcntl import *; mapping = mmap.mmap(descriptor, 0); mapping[0]")
        fill_data_pool(cluster, mount)
        assert run_statement(
            "flock(descriptor, LOCK_EX); mapping[0] = 1; flock(descriptor, LOCK_UN)"
        )
        evict_mount(cluster, mount)
        assert remote_path.read_bytes() == b"\1"


def test_unlock_keeps_a_sparse_mapping_usable_near_a_quota(cluster: Cluster) -> None:
    """The writebacks exceed any reservation in total, but fill no hole."""
    directory = cluster.mount() / "tree"
    directory.mkdir()
    cluster.run("quota", "set", "tree", "--bytes", "128KiB")
    (directory / "file").write_bytes(bytes(16384))
    os.truncate(directory / "file", 32768)
    with start_mapper(directory / "file", 0) as run_statement:
        assert run_statement("from fcntl import *; mapping = mmap.mmap(descriptor, 16384)")
        assert run_statement(
            "for _ in range(20): "
            "flock(descriptor, LOCK_EX); mapping[:] = bytes(16384); flock(descriptor, LOCK_UN)"
        )


def test_unlock_keeps_allocated_pages_usable_at_a_quota(cluster: Cluster) -> None:
    """Before each store, another file takes all the quota that the mapped one has not reserved."""
    directory = cluster.mount() / "tree"
    directory.mkdir()
    cluster.run("quota", "set", "tree", "--bytes", "4MiB")
    (directory / "file").write_bytes(bytes(131072))
    os.truncate(directory / "file", 1 << 30)
    with (
        start_mapper(directory / "file", 0) as run_statement,
        open(directory / "filler", "ab", buffering=0) as filler,
    ):
        assert run_statement("from fcntl import *; mapping = mmap.mmap(descriptor, 131072)")
        assert run_statement("mapping.madvise(mmap.MADV_RANDOM); mapping[:]")
        for _ in range(8):
            for size in (262144, 16384):
                with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)):
                    for _ in range(300):
                        filler.write(bytes(size))
            assert run_statement(
                "flock(descriptor, LOCK_EX); mapping[:] = bytes(131072); flock(descriptor, LOCK_UN)"
            )


def congest_mount(cluster: Cluster, mount: Mount) -> None:
    """A congestion_threshold of 0 has the effect of 4,096 writebacks of other files."""
    script = 'mount -t fusectl none "$0" && echo 0 > "$0/$1/congestion_threshold"'
    arguments = ["/sys/fs/fuse/connections", get_hidden_connection(cluster, mount)]
    command = ["unshare", "--mount", "sh", "-c", script, *arguments]
    if subprocess.run(command, check=False).returncode != 0:
        pytest.skip("cannot mount fusectl")


def test_writeback_on_a_congested_mount_keeps_a_later_mtime(cluster: Cluster) -> None:
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    remote_path.write_bytes(b"\0")
    congest_mount(cluster, mount)
    with open(mount / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        os.utime(file.fileno(), ns=(1, 2))
    assert (remote_path.read_bytes(), remote_path.stat().st_mtime_ns) == (b"\1", 2)


def test_store_before_an_unlock_on_a_congested_mount_survives_a_crash(cluster: Cluster) -> None:
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    remote_path.write_bytes(b"\0")
    congest_mount(cluster, mount)
    with start_mapper(mount / "file", 0) as run_statement:
        assert run_statement("from fcntl import *; mapping = mmap.mmap(descriptor, 0)")
        assert run_statement("lockf(descriptor, LOCK_EX); mapping[0] = 1")
        assert run_statement("lockf(descriptor, LOCK_UN)")
        instance_ids = cluster.list_instance_ids(mount.path)
        mount.kill()
        cluster.run("client", "evict", *instance_ids, check=False)  # Shortens the next read.
        assert remote_path.read_bytes() == b"\1"
