"""The kernel applies a reply, and starts its timeouts, only when the calling thread runs."""

import errno
import mmap
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Timer

import pytest

from harness import Cluster, Mount, wait_until
from harness.delayed_replies import (
    delay_reply,
    requires_reply_delays,
    run_beside_delayed_reply,
    wait_until_stopped,
)
from harness.kernel import requires_shared_mappings
from harness.system_calls import get_cached_size, punch_hole, write_with_aio
from mounts.test_mount_eviction import start_mapper

pytestmark = requires_reply_delays

LEASE_DURATION_S = 0.3
# For a call that a correct mount may delay until the reply is applied.
BLOCKED_CALL_DURATION_S = 1
STARVATION_DURATION_S = 6.5
MAX_UNDELAYED_CALL_DURATION_S = 4
SPARSE_FILE_SIZE = 1 << 20


@contextmanager
def pause_mount(mount: Mount) -> Iterator[None]:
    mount.pause()
    try:
        yield
    finally:
        mount.resume()


@contextmanager
def pause_servers(cluster: Cluster, role: str) -> Iterator[None]:
    with ExitStack() as stack:
        for node in cluster.list_nodes(role):
            assert node.pid
            stack.callback(os.kill, node.pid, signal.SIGCONT)
            os.kill(node.pid, signal.SIGSTOP)
            wait_until_stopped(node.pid)
        yield


def open_path(name: str, dir_fd: int) -> int:
    return os.open(name, os.O_PATH, dir_fd=dir_fd)


def open_for_reading(name: str, dir_fd: int) -> int:
    return os.open(name, os.O_RDONLY, dir_fd=dir_fd)


def stat_and_open_path(name: str, dir_fd: int) -> int:
    os.stat(name, dir_fd=dir_fd)
    return open_path(name, dir_fd)


def run_with_delayed_lookup(
    mount: Mount,
    path: Path,
    change: Callable[[], object],
    check: Callable[[int], None],
    open_file: Callable[..., int] = open_path,
) -> None:
    """Run `change` between the first reply of a walk to `path` and the wakeup of its thread.

    That thread then calls `check` with the descriptor of `path` from `open_file`.
    """

    def open_and_check() -> None:
        descriptor = open_file(path.name, dir_fd=parent)
        try:
            check(descriptor)
        finally:
            os.close(descriptor)

    with ExitStack() as descriptors:
        parent = os.open(path.parent, os.O_PATH)
        descriptors.callback(os.close, parent)
        time.sleep(LEASE_DURATION_S)
        os.fstat(parent)  # With an attribute timeout, the first request would be the lookup.
        with delay_reply(open_and_check, "fuse_", pause_mount(mount)) as result:
            change()
    result.result()


@pytest.mark.parametrize("should_check_during_delay", [False, True])
@pytest.mark.parametrize("renaming_mount_index", [0, 1])
def test_delayed_lookup_does_not_restore_a_renamed_directory(
    shared_cluster: Cluster,
    mounted_directories: tuple[Path, Path],
    renaming_mount_index: int,
    should_check_during_delay: bool,
) -> None:
    def rename_directory() -> None:
        parent = mounted_directories[renaming_mount_index]
        os.rename(parent / "old", parent / "intermediate")
        os.rename(first / "intermediate", first / "new")
        if should_check_during_delay:
            check_names()

    def check_names() -> None:
        for name in ("old", "intermediate"):
            with pytest.raises(FileNotFoundError):
                os.mknod(second / name / "file")

    first, second = mounted_directories
    (second / "old").mkdir()
    (first / "old").chmod(0o700)  # The kernel keeps its entry, whose revalidation needs the shard.
    run_with_delayed_lookup_reply(
        shared_cluster, second / "old", rename_directory, lambda _: check_names(), "revalidate"
    )
    assert os.listdir(first / "new") == []


@pytest.mark.parametrize("open_file", [open_path, open_for_reading, stat_and_open_path])
@pytest.mark.parametrize("create", [os.mkdir, os.mknod])
def test_delayed_lookup_does_not_restore_a_mode(
    shared_mounts: tuple[Mount, Mount],
    mounted_directories: tuple[Path, Path],
    create: Callable[[Path], None],
    open_file: Callable[..., int],
) -> None:
    def check_mode(descriptor: int) -> None:
        assert os.fstat(descriptor).st_mode & 0o777 == 0o510

    first, second = mounted_directories
    create(first / "name")
    run_with_delayed_lookup(
        shared_mounts[1],
        second / "name",
        lambda: (first / "name").chmod(0o510),
        check_mode,
        open_file,
    )


def run_with_delayed_lookup_reply(
    cluster: Cluster,
    path: Path,
    change: Callable[[], object],
    check: Callable[[int], None],
    kernel_function: str = "fuse_lookup",
) -> None:
    """Like run_with_delayed_lookup, but the delayed reply is that of the lookup of `path`.

    The mount must not have cached `path`. It answers the parent's getattr from its cache, so only
    the lookup waits for the paused metadata servers.
    """
    with ExitStack() as descriptors, ThreadPoolExecutor(1) as executor:
        parent = os.open(path.parent, os.O_PATH)
        descriptors.callback(os.close, parent)
        time.sleep(LEASE_DURATION_S)
        os.fstat(parent)
        blocker = pause_servers(cluster, "metadata")
        with delay_reply(lambda: open_path(path.name, parent), kernel_function, blocker) as opening:
            changing = run_beside_delayed_reply(executor, change)
        changing.result()
        descriptors.callback(os.close, opening.result())
        check(opening.result())


@pytest.mark.parametrize("should_check_during_delay", [False, True])
@pytest.mark.parametrize("renaming_mount_index", [0, 1])
def test_delayed_lookup_reply_does_not_restore_a_name(
    shared_cluster: Cluster,
    mounted_directories: tuple[Path, Path],
    renaming_mount_index: int,
    should_check_during_delay: bool,
) -> None:
    def rename_directory() -> None:
        parent = mounted_directories[renaming_mount_index]
        os.rename(parent / "old", parent / "new")
        if should_check_during_delay:
            check_old_name()

    def check_old_name() -> None:
        with pytest.raises(FileNotFoundError):
            os.mknod(second / "old" / "file")

    first, second = mounted_directories
    (first / "old").mkdir()
    run_with_delayed_lookup_reply(
        shared_cluster, second / "old", rename_directory, lambda _: check_old_name()
    )
    assert os.listdir(first / "new") == []


@pytest.mark.parametrize("create", [os.mkdir, os.mknod])
def test_delayed_lookup_reply_does_not_restore_a_mode(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], create: Callable[[Path], None]
) -> None:
    def check_mode(descriptor: int) -> None:
        assert os.fstat(descriptor).st_mode & 0o777 == 0o510

    path, remote_path = (directory / "name" for directory in mounted_directories)
    create(path)
    run_with_delayed_lookup_reply(
        shared_cluster, remote_path, lambda: path.chmod(0o510), check_mode
    )


@requires_shared_mappings
@pytest.mark.parametrize(
    "call, change, has_page",
    [
        ("fchown", "store", False),
        ("copy_file_range", "store", False),
        ("pwrite", "store", True),
        ("ftruncate", "store", False),
        ("ftruncate", "read_and_store", True),
        ("fallocate", "read_and_store", False),
        ("fallocate", "remote_write", True),
        ("fallocate", "remote_write", False),
        ("fchown", "store_during_starvation", False),
        ("aligned_ftruncate", "store", True),
        ("ftruncate", "store", True),
        ("fallocate", "load_and_store", False),
    ],
)
def test_delayed_reply_discards_no_store(
    cluster: Cluster, call: str, change: str, has_page: bool
) -> None:
    calls: dict[str, tuple[str, Callable[[], object]]] = {
        "fchown": ("setattr", lambda: os.fchown(file.fileno(), -1, os.getegid())),
        "copy_file_range": (
            "copy_file_range", lambda: os.copy_file_range(source.fileno(), file.fileno(), 1, 0, 0)
        ),
        "ftruncate": ("setattr", lambda: os.ftruncate(file.fileno(), 200)),
        "aligned_ftruncate": ("setattr", lambda: os.ftruncate(file.fileno(), offset + 1)),
        "pwrite": ("direct_io", lambda: os.pwrite(file.fileno(), b"x", 200)),
        "fallocate": ("fallocate", lambda: punch_hole(file.fileno(), 2, 6)),
    }

    def write_remotely() -> None:
        with open(path, "r+b") as remote_file:
            os.pwrite(remote_file.fileno(), b"\1", offset)

    def store_byte() -> None:
        if call == "fchown":
            os.truncate(path, offset + 1)
        if change == "read_and_store":
            assert run_statement("os.pread(descriptor, 1, 0)")
        if change == "load_and_store":  # Otherwise the store could be ordered before the hole.
            assert run_statement(f"assert mapping[{offset}] == 0")
        assert run_statement(f"mapping[{0 if change == 'remote_write' else offset}] = 1")

    first, path, paused = cluster.mount(), cluster.mount() / "file", cluster.mount()
    offsets = {"fchown": 100_000, "aligned_ftruncate": 100_000, "ftruncate": 100, "pwrite": 100}
    offset = offsets.get(call, 5)
    kernel_function, run_call = calls[call]
    timeout_s = STARVATION_DURATION_S if "starvation" in change else BLOCKED_CALL_DURATION_S
    (first / "source").write_bytes(b"c")
    path.write_bytes((b"o" if change == "load_and_store" else b"\0") * (offset + 1))
    with (
        start_mapper(first / "file", 0) as run_statement,
        open(first / "source", "rb") as source,
        open(os.open(first / "file", os.O_WRONLY), "wb") as file,
        open(paused / "file", "rb"),  # The reply waits for the update of its kernel.
        ThreadPoolExecutor() as executor,
    ):
        assert run_statement("mapping = mmap.mmap(descriptor, 0)")
        assert not has_page or run_statement("mapping[0]")  # The truncation then keeps its grant.
        file.truncate(mmap.PAGESIZE if call == "aligned_ftruncate" else 10)
        assert not has_page or run_statement("mapping[0]")
        # A hole punch under a page grant waits for no other mount.
        is_granted_punch = call == "fallocate" and has_page
        blocker = pause_servers(cluster, "metadata") if is_granted_punch else pause_mount(paused)
        with delay_reply(run_call, kernel_function, blocker) as result:
            results = [result]
            for step in [write_remotely, store_byte] if change == "remote_write" else [store_byte]:
                results.append(executor.submit(step))
                wait(results[-1:], timeout_s)
        for result in results:
            result.result()
        assert run_statement("mapping.flush()")
    assert path.read_bytes()[offset] == 1


@requires_shared_mappings
def test_hole_punch_at_a_quota_zeroes_no_remote_write(cluster: Cluster) -> None:
    """The quota has no space for the stores under the page grant of the hole punch."""
    first, path = cluster.mount(), cluster.mount() / "file"
    (first / "filler").write_bytes(bytes(SPARSE_FILE_SIZE))
    (first / "file").write_bytes(bytes(10))
    os.truncate(first / "file", SPARSE_FILE_SIZE)
    cluster.run("quota", "set", "/", "--bytes", SPARSE_FILE_SIZE + 10)
    with (
        start_mapper(first / "file", 0) as run_statement,
        open(os.open(first / "file", os.O_WRONLY), "wb") as file,
        open(os.open(path, os.O_WRONLY), "wb") as remote_file,
        ThreadPoolExecutor() as executor,
    ):
        assert run_statement("mapping = mmap.mmap(descriptor, 0)")
        blocker = pause_servers(cluster, "metadata")
        with delay_reply(lambda: punch_hole(file.fileno(), 2, 6), "fallocate", blocker) as punch:
            os.truncate(first / "filler", 0)
            write = executor.submit(os.pwrite, remote_file.fileno(), b"\1", 5)
            wait([write], BLOCKED_CALL_DURATION_S)
            store = executor.submit(run_statement, "mapping[0] = 1")
            wait([store], BLOCKED_CALL_DURATION_S)
        punch.result()
        assert write.result() and store.result() and run_statement("mapping.flush()")
    assert path.read_bytes()[:6] == b"\1\0\0\0\0\1"


def test_thread_that_starves_after_its_change_delays_no_other_client(cluster: Cluster) -> None:
    def change_mode_and_block() -> None:
        os.fchmod(file.fileno(), 0o600)
        os.statvfs(paused.path)

    def measure_truncation(size: int) -> float:
        with delay_reply(change_mode_and_block, "fuse_statfs", pause_mount(paused)):
            start_time = time.monotonic()
            os.truncate(second / "file", size)
            duration_s = time.monotonic() - start_time
        assert get_cached_size(file.fileno()) == size
        return duration_s

    first, second, paused = cluster.mount(), cluster.mount(), cluster.mount()
    with open(first / "file", "wb") as file:
        # Overload can delay some truncations. A wait for the starved thread delays all of them.
        durations_s = map(measure_truncation, range(100, 110))
        assert any(duration_s < MAX_UNDELAYED_CALL_DURATION_S for duration_s in durations_s)


def test_aio_append_after_a_delayed_overwrite_and_a_remote_truncation(cluster: Cluster) -> None:
    """The kernel raises its cached size to the overwrite's end after the truncation lowered it."""
    first, path, paused = cluster.mount(), cluster.mount() / "file", cluster.mount()
    with open(first / "file", "wb", 0) as file, open(paused / "file", "rb"):
        file.write(bytes(100))
        blocker = pause_mount(paused)
        with delay_reply(lambda: os.pwrite(file.fileno(), b"x", 9), "direct_io", blocker):
            os.truncate(path, 0)
        try:
            write_with_aio(file.fileno(), b"appended", 0, os.RWF_APPEND)
        except OSError as error:
            assert error.errno == errno.EINTR
            os.fstat(file.fileno())
            write_with_aio(file.fileno(), b"appended", 0, os.RWF_APPEND)
    assert path.read_bytes() == b"appended"


def get_cached_uid(descriptor: int) -> int:
    path = f"/proc/{os.getpid()}/fd/{descriptor}"
    return int(subprocess.check_output(["stat", "-L", "--cached=always", "--format=%u", path]))


@pytest.mark.parametrize("size, uid", [(5, 0), (100, 1234)])
def test_change_during_an_extending_copy_reaches_its_kernel(
    cluster: Cluster, size: int, uid: int
) -> None:
    change_during_copy(cluster, size, uid)


def change_during_copy(cluster: Cluster, size: int, uid: int) -> int:
    """Wait until the kernel has `size` and `uid`. Return the cached size at the copy's return."""

    def copy_and_get_cached_size() -> int:
        assert os.copy_file_range(source.fileno(), file.fileno(), 100) == 100
        return get_cached_size(file.fileno())

    first, path, paused = cluster.mount(), cluster.mount() / "file", cluster.mount()
    observed_path = cluster.mount() / "file"
    (first / "source").write_bytes(bytes(100))
    with (
        open(first / "source", "rb") as source,
        open(first / "file", "wb") as file,
        open(paused / "file", "rb"),
        ThreadPoolExecutor() as executor,
    ):
        file.truncate(1)  # Revokes the read grant of `paused`.
        with pause_mount(paused):
            copy = executor.submit(copy_and_get_cached_size)
            wait_until(lambda: observed_path.stat().st_size == 100, "the copy is visible")
            change = executor.submit(
                lambda: os.chown(path, uid, -1) if uid else os.truncate(path, size)
            )
            wait_until(
                lambda: (observed_path.stat().st_size, observed_path.stat().st_uid) == (size, uid),
                "the change is visible",
            )
            wait([change], BLOCKED_CALL_DURATION_S)
        cached_size = copy.result()
        change.result()
        wait_until(
            lambda: (get_cached_size(file.fileno()), get_cached_uid(file.fileno())) == (size, uid),
            "the kernel has the change",
        )
    return cached_size


@requires_shared_mappings
def test_truncation_that_waits_for_a_page_read_zeroes_no_remote_write(cluster: Cluster) -> None:
    first, path, paused = cluster.mount(), cluster.mount() / "file", cluster.mount()
    path.write_bytes(bytes(100))
    with (
        start_mapper(first / "file", 0) as run_statement,
        open(os.open(first / "file", os.O_WRONLY), "wb") as file,
        open(os.open(path, os.O_WRONLY), "wb") as remote_file,
        open(paused / "file", "rb"),
        ThreadPoolExecutor() as executor,
    ):
        assert run_statement("mapping = mmap.mmap(descriptor, 0)")
        file.truncate(50)
        with ExitStack() as stack:
            with delay_reply(lambda: file.truncate(10), "setattr", pause_mount(paused)):
                write = executor.submit(os.pwrite, remote_file.fileno(), b"\1", 20)
                wait([write], BLOCKED_CALL_DURATION_S)
                stack.enter_context(pause_servers(cluster, "storage"))
                store = executor.submit(run_statement, "mapping[0] = 1")
                wait([store], BLOCKED_CALL_DURATION_S)
                Timer(BLOCKED_CALL_DURATION_S, stack.close).start()
        assert write.result() and store.result() and run_statement("mapping.flush()")
    assert path.read_bytes() == b"\1" + bytes(19) + b"\1"
