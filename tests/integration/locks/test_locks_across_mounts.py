"""The lock holders of a mount lose no update through a later mount on the same directory."""

import errno
import fcntl
import os
import signal
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import pytest

from harness import Cluster, Mount, wait_until
from harness.kernel import requires_shared_mappings
from harness.waiting import DEFAULT_TIMEOUT_S
from locks.test_lost_locks import FLOCK_COMMANDS, run_increments, start_increment
from locks.test_mount_stores_under_locks import CONNECT, INSERT, count_rows
from mounts.test_mount_eviction import get_errno, start_mapper

RECORD_DIRECTORY = Path("/run/epochfs-locks")
MAP_AND_CLOSE = "mapping = mmap.mmap(descriptor, 0, mmap.{}); os.closerange(descriptor, 100)"
# The main thread exits, after which /proc/PID/fd is empty.
EXIT_MAIN_THREAD = (
    "import ctypes, threading; "
    "threading.Thread(target=lambda: (print(flush=True), os.read(0, 1), os._exit(0))).start(); "
    "ctypes.CDLL(None).pthread_exit(None)"
)


@contextmanager
def mount_again(cluster: Cluster, mount: Mount) -> Iterator[Mount]:
    new_mount = Mount(mount.path, cluster.spawn("mount", mount.path))
    try:
        new_mount.wait_until_mounted()
        yield new_mount
    finally:
        end_mount(new_mount, "sigterm")  # A killed client would delay the next test.
        new_mount.kill()


def end_mount(mount: Mount, method: str) -> None:
    process_id = mount.process.pid
    if method == "sigterm":
        mount.process.terminate()
    elif method == "force":
        subprocess.run(["umount", "--force", "--lazy", mount.path], check=True)
    else:
        watchdog_id = Path(f"/proc/{process_id}/task/{process_id}/children").read_text()
        os.kill(int(watchdog_id), signal.SIGKILL)
        mount.kill()
    mount.process.wait(DEFAULT_TIMEOUT_S)


def is_fenced(mount: Mount) -> bool:
    error_number = get_errno(lambda: (mount / "probe").write_text(""))
    assert error_number in (None, errno.EIO)
    return error_number is not None


def has_record(mount: Mount) -> bool:
    for path in RECORD_DIRECTORY.iterdir():
        with suppress(FileNotFoundError):
            if bytes(mount.path) + b"\0" in path.read_bytes():
                return True
    return False


@pytest.mark.parametrize("method", ["sigterm", "force", "sigkill"])
def test_lock_holder_loses_no_update_through_a_new_mount(cluster: Cluster, method: str) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    with ExitStack() as mounts:
        with ExitStack() as stack:
            holders = {}
            for form in FLOCK_COMMANDS:
                (mount / form).mkdir()
                (mount / form / "counter").write_text("0\n")
                holders[form] = stack.enter_context(start_increment(mount / form, form))
            end_mount(mount, method)
            run_increments(remote_mount / form for form in holders)
            with mount_again(cluster, mount) as fenced_mount:
                assert is_fenced(fenced_mount)
            new_mount = mounts.enter_context(mount_again(cluster, mount))

            def list_lost_locks() -> dict[str, int]:
                clients = cluster.run_json("client", "list")
                return {lock["path"]: lock["pid"] for row in clients for lock in row["lost_locks"]}

            # The child of `flock --close` has no descriptor, and the process of `flock 9` is gone.
            forms = ("close", "descriptor")
            expected_locks = {f"/{form}/lock": holders[form].pid for form in forms}
            wait_until(lambda: expected_locks.items() < list_lost_locks().items(), "all are listed")
            logs = "".join(path.read_text() for path in cluster.log_directory.glob("mount-*.log"))
            for path, pid in expected_locks.items():
                assert f'pid={pid} may rely on an earlier mount\'s lock on path="{path}"' in logs
        for form, holder in holders.items():
            assert (remote_mount / form / "counter").read_text() == "1\n"
            assert holder.returncode != 0
        wait_until(lambda: not is_fenced(new_mount), "the fence has ended")
        run_increments([new_mount / "command"])
    assert not has_record(mount)


def test_sqlite_does_not_replace_a_rollback_journal_through_a_new_mount(
    shared_cluster: Cluster,
) -> None:
    mount, remote_mount = shared_cluster.mount(), shared_cluster.mount()
    with closing(sqlite3.connect(remote_mount / "db", isolation_level=None)) as connection:
        connection.execute("CREATE TABLE samples (content)")
        with start_mapper(mount / "db", 0) as run_statement:
            assert run_statement(f"os.close(descriptor); {CONNECT}; import pytest")
            assert run_statement("database.execute('BEGIN IMMEDIATE')")
            assert run_statement("database.execute('SELECT * FROM samples').fetchall()")
            end_mount(mount, "sigterm")
            connection.executescript("BEGIN; INSERT INTO samples VALUES (1)")
            journal = (remote_mount / "db-journal").read_bytes()
            with mount_again(shared_cluster, mount) as new_mount:
                assert run_statement(f"with pytest.raises(sqlite3.Error): {INSERT.format(size=1)}")
                assert run_statement("database.close()")
                assert (remote_mount / "db-journal").read_bytes() == journal
                wait_until(lambda: not is_fenced(new_mount), "the close has ended the fence")
        connection.execute("COMMIT")
        assert count_rows(connection) == 1


@pytest.mark.xfail(
    reason="a lock protects only calls through its own client", raises=AssertionError
)
def test_holder_of_a_lost_lock_is_fenced_on_another_mount_point(shared_cluster: Cluster) -> None:
    mount, other_mount = shared_cluster.mount(), shared_cluster.mount()
    (mount / "lost-lock").touch()
    with start_mapper(mount / "lost-lock", 0) as run_statement:
        assert run_statement("import fcntl; fcntl.flock(descriptor, fcntl.LOCK_EX)")
        end_mount(mount, "sigterm")
        path = str(other_mount / "protected")
        assert not run_statement(f"open({path!r}, 'w').close()")


def test_only_a_file_that_is_still_locked_and_open_fences(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    for name in ("unlocked", "closed"):
        (mount / name).touch()
    with start_mapper(mount / "unlocked", 0) as run_statement:
        assert run_statement("import fcntl; fcntl.flock(descriptor, fcntl.LOCK_EX)")
        assert run_statement("fcntl.flock(descriptor, fcntl.LOCK_UN)")
        with start_mapper(mount / "closed", 0) as run_in_holder:
            assert run_in_holder("import fcntl; fcntl.flock(descriptor, fcntl.LOCK_EX)")
            end_mount(mount, "sigterm")
        with mount_again(shared_cluster, mount) as new_mount:
            assert not is_fenced(new_mount)


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(MAP_AND_CLOSE.format("MAP_PRIVATE"), id="private_mapping"),
        pytest.param(
            MAP_AND_CLOSE.format("MAP_SHARED"), id="shared_mapping", marks=requires_shared_mappings
        ),
        pytest.param(EXIT_MAIN_THREAD, id="thread"),
    ],
)
def test_holder_without_a_descriptor_in_its_main_thread_fences(
    shared_cluster: Cluster, statement: str
) -> None:
    mount = shared_cluster.mount()
    (mount / mount.path.name).write_text("content")
    with ExitStack() as mounts:
        with start_mapper(mount / mount.path.name, 0) as run_statement:
            assert run_statement("import fcntl; fcntl.flock(descriptor, fcntl.LOCK_EX)")
            assert run_statement(statement)
            end_mount(mount, "sigterm")
            new_mount = mounts.enter_context(mount_again(shared_cluster, mount))
            assert is_fenced(new_mount)
        wait_until(lambda: not is_fenced(new_mount), "the exit has ended the fence")


def test_detached_mount_fences_its_successor_and_grants_no_new_lock(
    shared_cluster: Cluster,
) -> None:
    """The detached mount could lose a lock at any time, without its successor's knowledge."""
    mount = shared_cluster.mount()
    with open(mount / "detached-lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        subprocess.run(["umount", "--lazy", mount.path], check=True)
        with mount_again(shared_cluster, mount) as new_mount:
            assert is_fenced(new_mount)
            fcntl.flock(file, fcntl.LOCK_UN)
            wait_until(lambda: not is_fenced(new_mount), "the unlock has ended the fence")
            assert get_errno(lambda: fcntl.flock(file, fcntl.LOCK_EX)) == errno.EIO
            os.write(file.fileno(), b"content")


def test_end_of_a_detached_mount_does_not_unmount_its_successor(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    (mount / "open-file").touch()
    with start_mapper(mount / "open-file", 0):
        subprocess.run(["umount", "--lazy", mount.path], check=True)
        with mount_again(shared_cluster, mount) as new_mount:
            end_mount(mount, "sigterm")
            assert mount.process.returncode == 0
            assert new_mount.is_mounted() and not is_fenced(new_mount)


def test_writable_mount_requires_its_record(shared_cluster: Cluster, tmp_path: Path) -> None:
    script = f'mount -t tmpfs -o ro none {RECORD_DIRECTORY} && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    shared_cluster.mount()  # Creates the directory.
    process = shared_cluster.spawn("mount", tmp_path, command_prefix=prefix)
    assert process.wait(DEFAULT_TIMEOUT_S) != 0
    logs = "".join(path.read_text() for path in shared_cluster.log_directory.glob("mount-*.log"))
    assert f"needs a writable {RECORD_DIRECTORY}" in logs
