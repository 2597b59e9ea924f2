"""Open bugs of lost or stale pages. Each test asserts the correct behavior."""

import ctypes
import errno
import mmap
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.delayed_replies import wait_until_stopped
from harness.io_uring import IORING_OP_READ, Submission, run_io_uring_batch
from harness.kernel import requires_shared_mappings
from harness.static_file_system import mount_static_file_system
from harness.system_calls import get_address, libc
from harness.waiting import DEFAULT_TIMEOUT_S
from locks.test_locks_across_mounts import end_mount
from mappings.test_mount_ended_pages import MAP_READ_ONLY
from mappings.test_mount_pinned_pages import DATA, MAX_RANGE_COUNT, store_to_separate_pages
from mounts.test_mount_delayed_threads import pause_mount
from mounts.test_mount_eviction import get_errno, start_mapper
from mounts.test_mount_open_files import read_with_sendfile

pytestmark = requires_shared_mappings

Directories = tuple[Path, Path]
CALL_TIMEOUT_S = 60  # A call that takes longer waits for the stopped mount.
SYS_FUTEX, FUTEX_WAIT, FUTEX_WAKE = 202, 0, 1


def check_bytes_after_lost_stores(cluster: Cluster, stride: int) -> None:
    size = 16 << 20
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    first, second = cluster.mount(), cluster.mount()
    (second / "file").write_bytes(b"o" * size)
    with start_mapper(first / "file", 0) as run_statement:
        assert run_statement("import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)")
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[:]")
        assert get_errno(lambda: second.write_filler(64 << 20)) == errno.ENOSPC
        assert not run_statement(f"mapping[::{stride}] = b'n' * {size // stride}; os._exit(0)")
    wait_until(lambda: cluster.run("fsck", check=False).returncode, "fsck lists the lost stores")
    with open(second / "file", "rb", 0) as file:
        for offset in range(1, size, stride):
            assert os.pread(file.fileno(), 1, offset) == b"o"


@pytest.mark.long_scenario  # An overloaded host may exceed the time for the comparison.
def test_failed_writeback_keeps_unchanged_bytes_readable(unstarted_cluster: Cluster) -> None:
    check_bytes_after_lost_stores(unstarted_cluster, stride=4096)


@pytest.mark.xfail(reason="an inode has at most 4,096 ranges", raises=(AssertionError, OSError))
def test_lost_stores_beyond_the_range_limit_keep_unchanged_bytes_readable(
    unstarted_cluster: Cluster,
) -> None:
    check_bytes_after_lost_stores(unstarted_cluster, stride=1024)


# Not strict: the mount keeps the pages while its scan is late.
@pytest.mark.xfail(
    reason="no scan finds io_uring's reads", raises=(AssertionError, OSError), strict=False
)
def test_io_uring_read_is_kept_beyond_the_limits_of_the_watch(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    def is_read_pending() -> bool:
        with suppress(OSError):  # A thread has exited.
            wait_channels = Path("/proc/self/task").glob("*/wchan")
            return "request_wait_answer" in map(Path.read_text, wait_channels)
        return False

    mount = shared_cluster.mount(command_prefix=["prlimit", f"--nofile={16 * MAX_RANGE_COUNT}"])
    remote_path = mounted_directories[0] / "file"
    path = mount / remote_path.parent.name / "file"
    remote_path.write_bytes(bytes(len(DATA)))
    cleanup = ExitStack()
    old_handler = signal.signal(signal.SIGBUS, lambda number, frame: None)
    cleanup.callback(signal.signal, signal.SIGBUS, old_handler or signal.SIG_DFL)
    cleanup.callback(mount.unmount)  # No signal may follow the handler's removal.
    with (
        cleanup,
        mount_static_file_system(DATA) as source_mount,
        open(source_mount / "source", "rb", 0) as source,
        open(path, "r+b", 0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        memoryview(mapping) as buffer,
        ThreadPoolExecutor(1) as executor,
    ):
        submission = Submission(IORING_OP_READ, 0, source.fileno(), buffer, 0)
        # Only the first read sends FUSE_POLL before it pins its buffer.
        run_io_uring_batch([submission._replace(data=bytearray(1))])
        with pause_mount(source_mount):
            read = executor.submit(run_io_uring_batch, [submission])
            wait_until(is_read_pending, "the read waits for the paused mount")
            remote_path.read_bytes()
            for value in b"x", b"\0":
                store_to_separate_pages(path.with_name("other"), 8 * MAX_RANGE_COUNT, value)
                time.sleep(0.5)  # A scan for active reads precedes the end of the watch.
        assert read.result() == [len(DATA)]
        mapping.flush()
    is_kept = remote_path.read_bytes() == DATA
    assert is_kept


# Not strict: a late lease renewal can drop the page before the fault.
@pytest.mark.xfail(reason="no process drops the pages", raises=AssertionError, strict=False)
def test_mount_that_is_killed_with_its_watchdog_serves_no_page(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_bytes(b"old")
    with start_mapper(mount / "file", -signal.SIGBUS) as run_statement:
        assert run_statement(f"{MAP_READ_ONLY}; mapping[0]")
        end_mount(mount, "sigkill")
        assert not run_statement("mapping[0]")


# Not strict: a late lease renewal can drop the page before the fault.
@pytest.mark.xfail(reason="no process drops the pages", raises=AssertionError, strict=False)
def test_mount_that_is_frozen_with_its_watchdog_serves_no_page(cluster: Cluster) -> None:
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    remote_path.write_bytes(b"old")
    watchdog_id = int(subprocess.check_output(["pgrep", "-P", str(mount.process.pid)]))
    with start_mapper(mount / "file", -signal.SIGBUS) as run_statement, ExitStack() as stack:
        assert run_statement(f"{MAP_READ_ONLY}; mapping[0]")
        executor = stack.enter_context(ThreadPoolExecutor(1))
        stack.callback(os.kill, watchdog_id, signal.SIGCONT)
        os.kill(watchdog_id, signal.SIGSTOP)
        wait_until_stopped(watchdog_id)
        stack.enter_context(pause_mount(mount))
        remote_path.write_bytes(b"new")  # Waits for the eviction.
        load = executor.submit(run_statement, "assert mapping[:] == b'old'")
        assert not wait([load], CALL_TIMEOUT_S).done or not load.result()


# Not strict: a late lease renewal can invalidate the size before the fault.
@pytest.mark.xfail(reason="the watchdog drops only pages", raises=AssertionError, strict=False)
def test_stopped_mount_reports_no_outdated_end_of_file(cluster: Cluster) -> None:
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    with (
        open(remote_path, "wb", 0) as writer,
        open(mount / "file", "rb") as file,
        ThreadPoolExecutor(1) as executor,
        pause_mount(mount),
    ):
        writer.write(b"new")  # Waits for the eviction.
        copy = executor.submit(read_with_sendfile, file.fileno(), 3, 0)
        assert not wait([copy], CALL_TIMEOUT_S).done or copy.exception() or copy.result() == b"new"


@pytest.mark.xfail(reason="each kernel inode has its own futex queues", raises=AssertionError)
def test_futex_wakes_a_waiter_on_another_mount(mounted_directories: Directories) -> None:
    def call_futex(mapping: mmap.mmap, operation: int, value: int) -> int:
        address = ctypes.c_void_p(get_address(mapping))
        timeout = (ctypes.c_long * 2)(int(DEFAULT_TIMEOUT_S), 0)
        return int(libc.syscall(SYS_FUTEX, address, operation, value, timeout))

    (mounted_directories[0] / "file").write_bytes(bytes(4))
    with ExitStack() as stack:
        files = [stack.enter_context(open(path / "file", "r+b")) for path in mounted_directories]
        local, remote = (stack.enter_context(mmap.mmap(file.fileno(), 0)) for file in files)
        executor = stack.enter_context(ThreadPoolExecutor(1))
        call_path = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/syscall")
        waiter = executor.submit(call_futex, local, FUTEX_WAIT, 0)
        expected_call = f"{SYS_FUTEX} {get_address(local):#x} "
        wait_until(lambda: call_path.read_text().startswith(expected_call), "the thread waits")
        woken_count = call_futex(remote, FUTEX_WAKE, 1)
        wait_until(lambda: call_futex(local, FUTEX_WAKE, 1) or waiter.done(), "the wait has ended")
    assert woken_count == 1
