"""The kernel serves no cached page of a mount that has ended."""

import mmap
import os
import select
import signal
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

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
# A load of a dropped page would block, so this asks mincore. The timeout in seconds is below the
# kernel's delay of a writeback, after which a blocked drop continues.
WAIT_FOR_LAST_PAGE_DROPS = """
import ctypes, time
deadline = time.monotonic() + 10
for index, mapping in enumerate(mappings):
    last_page = ctypes.byref(ctypes.c_char.from_buffer(mapping, len(mapping) - mmap.PAGESIZE))
    residency = ctypes.c_ubyte(1)
    while ctypes.CDLL(None).mincore(last_page, 1, ctypes.byref(residency)) or residency.value & 1:
        if time.monotonic() > deadline:  # An exit would wait for the stopped mount.
            open(f"{output_directory}/{index}", "w").close()
            break
        time.sleep(0.01)
"""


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


def count_watchdog_processes(watchdog_id: int, *options: str) -> int:
    """The watchdog leads a session, in which its descendants stay."""
    return len(subprocess.check_output(["pgrep", "--session", str(watchdog_id), *options]).split())


@contextmanager
def pause_with_dirty_files(
    mount: Mount, file_count: int, file_size: int, dirty_size: int
) -> Iterator[Callable[[str], bool]]:
    """Yields the runner of a process whose `mappings` have all pages, of which some are dirty."""
    paths = [str(mount / str(index)) for index in range(file_count)]
    for path in paths:
        Path(path).write_bytes(bytes(file_size))
    with start_mapper(mount / "0", 0) as run_statement, ExitStack() as stack:
        assert run_statement("import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)")
        assert run_statement(f"mappings = [mmap.mmap(os.open(p, os.O_RDWR), 0) for p in {paths}]")
        assert run_statement("for mapping in mappings: mapping[:]")
        mount.pause()
        stack.callback(mount.resume)
        assert run_statement(f"for m in mappings: m[:{dirty_size}] = bytes({dirty_size})")
        yield run_statement


def test_stopped_mount_bounds_the_processes_for_its_dirty_files(cluster: Cluster) -> None:
    """Without a budget, each file would take 65."""
    file_count, file_size, split_budget = 48, 40 * mmap.PAGESIZE, 2048
    mount, remote_mount = cluster.mount(), cluster.mount()
    watchdog_id = int(subprocess.check_output(["pgrep", "-P", str(mount.process.pid)]))
    with pause_with_dirty_files(mount, file_count, file_size, dirty_size=file_size):
        (remote_mount / "0").read_bytes()  # Waits for the eviction, 2 s after the lease's end.
        wait_until(lambda: count_watchdog_processes(watchdog_id) > file_count, "the drops block")
        assert count_watchdog_processes(watchdog_id) < 3 * file_count + split_budget + 8


def test_stopped_mount_drops_the_clean_pages_of_many_dirty_files(
    cluster: Cluster, tmp_path: Path
) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    watchdog_id = int(subprocess.check_output(["pgrep", "-P", str(mount.process.pid)]))
    with pause_with_dirty_files(mount, 40, OFFSET, dirty_size=1) as run_statement:
        (remote_mount / "0").read_bytes()  # Waits for the eviction.
        wait_until(
            lambda: count_watchdog_processes(watchdog_id, "--runstates=R,S") == 1,
            "each drop has ended or is blocked",
        )
        assert run_statement(f"output_directory = {str(tmp_path)!r}")
        assert run_statement(f"exec({WAIT_FOR_LAST_PAGE_DROPS!r})")
    assert not os.listdir(tmp_path), "these files have kept their last page"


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
