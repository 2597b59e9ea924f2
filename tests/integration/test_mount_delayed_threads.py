"""The kernel applies a reply, and starts its timeouts, only when the calling thread runs."""

import os
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Event, get_native_id

import pytest

from harness import Cluster, Mount, wait_until
from harness.kernel import requires_shared_mappings
from harness.system_calls import punch_hole
from test_mount_eviction import start_mapper

pytestmark = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 2
    or subprocess.run(["chrt", "--fifo", "1", "true"], capture_output=True).returncode != 0,
    reason="needs two cores and SCHED_FIFO",
)

LEASE_DURATION_S = 0.3
REQUEST_DURATION_S = 0.05  # A slower request makes a test weaker, but does not fail it.
# The alarm ends the loop if the test is killed.
BUSY_LOOP = "import signal\nsignal.alarm(5)\nprint(flush=True)\nwhile True: pass"
DELAYED_BUSY_LOOP = f"import sys\nsys.stdin.read()\n{BUSY_LOOP}"
zeroes_a_later_store = pytest.mark.xfail(reason="no request orders the store", strict=False)


@contextmanager
def occupy_core(core: int) -> Iterator[None]:
    command = ["taskset", "-c", str(core), "chrt", "--fifo", "1", sys.executable, "-c", BUSY_LOOP]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout and process.stdout.readline()
            yield
        finally:
            process.kill()


def open_path(name: str, dir_fd: int) -> int:
    return os.open(name, os.O_PATH, dir_fd=dir_fd)


def open_for_reading(name: str, dir_fd: int) -> int:
    return os.open(name, os.O_RDONLY, dir_fd=dir_fd)


def stat_and_open_path(name: str, dir_fd: int) -> int:
    os.stat(name, dir_fd=dir_fd)
    return open_path(name, dir_fd)


def look_up_and_open_parent(name: str, dir_fd: int) -> int:
    os.access(name, os.F_OK, dir_fd=dir_fd)
    return open_path(".", dir_fd)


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
    core = max(os.sched_getaffinity(0))
    is_changed = Event()

    def open_and_check() -> None:
        os.sched_setaffinity(0, {core})
        descriptor = open_file(path.name, dir_fd=parent)
        try:
            is_changed.wait()
            check(descriptor)
        finally:
            os.close(descriptor)

    with ExitStack() as descriptors, ThreadPoolExecutor(1) as executor, ExitStack() as stack:
        parent = os.open(path.parent, os.O_PATH)
        descriptors.callback(os.close, parent)
        stack.callback(is_changed.set)
        time.sleep(LEASE_DURATION_S)
        os.fstat(parent)  # With an attribute timeout, the first request would be the lookup.
        mount.pause()
        try:
            result = executor.submit(open_and_check)
            time.sleep(REQUEST_DURATION_S)
            stack.enter_context(occupy_core(core))
        finally:
            mount.resume()
        time.sleep(REQUEST_DURATION_S)
        change()
        is_changed.set()
    result.result()


@pytest.mark.parametrize("should_check_during_delay", [False, True])
@pytest.mark.parametrize("renaming_mount_index", [0, 1])
def test_delayed_lookup_does_not_restore_a_renamed_directory(
    shared_mounts: tuple[Mount, Mount],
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
    run_with_delayed_lookup(
        shared_mounts[1],
        second / "old",
        rename_directory,
        lambda _: check_names(),
        look_up_and_open_parent,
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
    cluster: Cluster, path: Path, change: Callable[[], object], check: Callable[[int], None]
) -> None:
    """Like run_with_delayed_lookup, but the delayed reply is that of the lookup of `path`.

    The mount must not have cached `path`. It answers the parent's getattr from its cache, so only
    the lookup waits for the paused metadata servers.
    """
    core = max(os.sched_getaffinity(0))
    server_ids = [node.pid for node in cluster.list_nodes("metadata") if node.pid]

    def signal_servers(signal_number: int) -> None:
        for process_id in server_ids:
            os.kill(process_id, signal_number)

    def has_reply() -> bool:
        thread_state = Path(f"/proc/self/task/{thread_id}/stat").read_text().rpartition(") ")[2][0]
        return thread_state == "R" or opening.done()

    with ExitStack() as descriptors, ThreadPoolExecutor(1) as executor:
        thread_id = executor.submit(get_native_id).result()
        os.sched_setaffinity(thread_id, {core})
        parent = os.open(path.parent, os.O_PATH)
        descriptors.callback(os.close, parent)
        time.sleep(LEASE_DURATION_S)
        os.fstat(parent)
        with ExitStack() as stack:
            try:
                signal_servers(signal.SIGSTOP)
                opening = executor.submit(open_path, path.name, parent)
                time.sleep(REQUEST_DURATION_S)
                stack.enter_context(occupy_core(core))
            finally:
                signal_servers(signal.SIGCONT)
            wait_until(has_reply, "the lookup is answered")
            change()
        if isinstance(opening.exception(), FileNotFoundError):
            pytest.skip("the lookup started after the change")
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
        pytest.param("ftruncate", "store", True, marks=zeroes_a_later_store),
        pytest.param("fallocate", "store", False, marks=zeroes_a_later_store),
    ],
)
def test_delayed_reply_discards_no_store(
    cluster: Cluster, call: str, change: str, has_page: bool
) -> None:
    def run_call() -> None:
        calls: dict[str, Callable[[], object]] = {
            "fchown": lambda: os.fchown(file.fileno(), -1, os.getegid()),
            "copy_file_range": lambda: os.copy_file_range(source.fileno(), file.fileno(), 1, 0, 0),
            "ftruncate": lambda: os.ftruncate(file.fileno(), 200),
            "pwrite": lambda: os.pwrite(file.fileno(), b"x", 200),
            "fallocate": lambda: punch_hole(file.fileno(), 2, 6),
        }
        os.sched_setaffinity(0, {core})
        calls[call]()

    def store_byte() -> None:
        time.sleep(REQUEST_DURATION_S)
        if call == "fchown":
            os.truncate(path, offset + 1)
        if change == "read_and_store":
            assert run_statement("os.pread(descriptor, 1, 0)")
        if change != "remote_write":
            assert run_statement(f"mapping[{offset}] = 1")
        else:
            with open(path, "r+b") as remote_file:
                os.pwrite(remote_file.fileno(), b"\1", offset)
            assert run_statement("mapping[0] = 1")

    first, path, paused = cluster.mount(), cluster.mount() / "file", cluster.mount()
    core = statistics.median_low(os.sched_getaffinity(0))  # The last one can be the disk's.
    offset = {"fchown": 100_000, "ftruncate": 100, "pwrite": 100}.get(call, 5)
    (first / "source").write_bytes(b"c")
    path.write_bytes(bytes(offset + 1))
    with (
        # A later child's close of `file` would wait for the call.
        subprocess.Popen([sys.executable, "-c", DELAYED_BUSY_LOOP], stdin=subprocess.PIPE) as loop,
        start_mapper(first / "file", 0) as run_statement,
        open(first / "source", "rb") as source,
        open(os.open(first / "file", os.O_WRONLY), "wb") as file,
        open(paused / "file", "rb"),
        ThreadPoolExecutor(1) as caller,
        ThreadPoolExecutor(1) as executor,
    ):
        assert loop.stdin is not None and run_statement("mapping = mmap.mmap(descriptor, 0)")
        file.truncate(10)
        assert not has_page or run_statement("mapping[0]")
        old_ctime_ns = path.stat().st_ctime_ns
        paused.pause()  # The reply waits for the update of its kernel.
        try:
            result = caller.submit(run_call)
            wait_until(lambda: path.stat().st_ctime_ns != old_ctime_ns, "the call is visible")
            os.sched_setaffinity(loop.pid, {core})
            os.sched_setscheduler(loop.pid, os.SCHED_FIFO, os.sched_param(1))
            loop.stdin.close()
            time.sleep(REQUEST_DURATION_S)
        finally:
            paused.resume()
        store = executor.submit(store_byte)
        wait([store], timeout=1)
        loop.kill()
        assert (result.exception(), store.exception()) == (None, None)
        assert run_statement("mapping.flush()")
    assert path.read_bytes()[offset] == 1
