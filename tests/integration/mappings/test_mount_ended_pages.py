"""The kernel serves no cached page of a mount that has ended."""

import os
import select
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Cluster, Mount, wait_until
from harness.kernel import requires_shared_mappings
from harness.system_calls import libc
from harness.waiting import DEFAULT_TIMEOUT_S
from mappings.test_mount_mapping_failures import has_blocked_thread
from mounts.test_mount_delayed_threads import pause_servers
from mounts.test_mount_eviction import WAIT_FOR_SIGNAL, evict_mount, start_mapper
from mounts.test_mount_open_files import read_with_sendfile

pytestmark = requires_shared_mappings

OFFSET = 1 << 20
MAP_READ_ONLY = (
    "os.close(descriptor); descriptor = os.open(sys.argv[1], os.O_RDONLY); "
    "mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)"
)


def end_mount(mount: Mount, signal_number: int) -> None:
    """Return once the mount's process and its watchdog have exited."""
    watchdog_id = int(subprocess.check_output(["pgrep", "-P", str(mount.process.pid)]))
    with open(os.pidfd_open(watchdog_id), "rb", 0) as watchdog:
        mount.process.send_signal(signal_number)
        assert select.select([watchdog], [], [], DEFAULT_TIMEOUT_S)[0]
    mount.process.wait(DEFAULT_TIMEOUT_S)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "kill"])
def test_ended_mount_serves_no_page(cluster: Cluster, signal_number: int) -> None:
    mount = cluster.mount()
    for name in "mapped", "stored", "sent":
        (mount / name).write_bytes(b"old")
    with (
        start_mapper(mount / "mapped", -signal.SIGBUS) as run_reader,
        start_mapper(mount / "stored", -signal.SIGBUS) as run_writer,
        ExitStack() as stack,
    ):
        descriptor = os.open(mount / "sent", os.O_RDONLY)
        stack.callback(libc.close, descriptor)  # It fails with ENOTCONN.
        assert run_reader(f"{MAP_READ_ONLY}; mapping[0]")
        assert run_writer("mapping = mmap.mmap(descriptor, 0); mapping[0] = 1")
        assert read_with_sendfile(descriptor, 3, 0) == b"old"
        end_mount(mount, signal_number)
        assert not run_reader("mapping[0]")
        assert not run_writer("mapping[0]")
        with pytest.raises(OSError):
            read_with_sendfile(descriptor, 3, 0)
    assert mount.is_mounted() == (signal_number == signal.SIGKILL)


def test_unanswered_writeback_keeps_no_page_of_a_killed_mount(cluster: Cluster) -> None:
    """The writeback blocks a drop at the first page."""
    mount = cluster.mount()
    (mount / "file").write_bytes(bytes(OFFSET + 1))
    with (
        start_mapper(mount / "file", -signal.SIGBUS) as run_reader,
        start_mapper(mount / "file", 1) as run_writer,
        ThreadPoolExecutor(1) as executor,
    ):
        assert run_reader(f"mapping = mmap.mmap(descriptor, 0); mapping[{OFFSET}]")
        assert run_writer("mapping = mmap.mmap(descriptor, 0); mapping[0]")
        with pause_servers(cluster, "storage"):  # An earlier store could be written back first.
            sync = executor.submit(run_writer, "mapping[0] = 1; os.fsync(descriptor)")
            wait_until(lambda: has_blocked_thread(mount.process.pid), "a writeback is blocked")
            end_mount(mount, signal.SIGKILL)
        assert not sync.result()
        assert not run_reader(f"mapping[{OFFSET}]")


def count_watchdog_processes(watchdog_id: int) -> int:
    """The watchdog leads a session, in which its descendants stay."""
    return len(subprocess.check_output(["pgrep", "--session", str(watchdog_id)]).split())


def test_stopped_mount_takes_few_processes_for_its_dirty_files(cluster: Cluster) -> None:
    file_count = 8
    mount, remote_mount = cluster.mount(), cluster.mount()
    watchdog_id = int(subprocess.check_output(["pgrep", "-P", str(mount.process.pid)]))
    with ExitStack() as stack:
        runners = []
        for index in range(file_count):
            (mount / str(index)).write_bytes(bytes(OFFSET))
            runners.append(stack.enter_context(start_mapper(mount / str(index), 0)))
            assert runners[-1]("import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)")
            assert runners[-1]("mapping = mmap.mmap(descriptor, 0); mapping[:]")
        mount.pause()
        stack.callback(mount.resume)
        for run_statement in runners:
            assert run_statement("mapping[:] = bytes(len(mapping))")
        (remote_mount / "0").read_bytes()  # Waits for the eviction, 2 s after the lease's end.
        wait_until(lambda: count_watchdog_processes(watchdog_id) > file_count, "the drops block")
        assert count_watchdog_processes(watchdog_id) < 3 * file_count + 40


def test_lost_store_does_not_end_a_mount_that_read_the_mapping(cluster: Cluster) -> None:
    """The second mount loads the pages as the buffer of a large write."""
    first, second = cluster.mount(), cluster.mount()
    (first / "file").write_bytes(bytes(4 * OFFSET))
    with start_mapper(first / "file", -signal.SIGBUS) as run_statement:
        assert run_statement("mapping = mmap.mmap(descriptor, 0)")
        assert run_statement("mapping.madvise(mmap.MADV_RANDOM)")
        assert run_statement(f"open({str(second / 'copy')!r}, 'wb', 0).write(mapping)")
        evict_mount(cluster, first, lambda: run_statement("mapping[0] = 1"))
        assert not run_statement(WAIT_FOR_SIGNAL)
    assert (second / "copy").read_bytes() == bytes(4 * OFFSET)
