"""On a full pool, or when its client ends, a store is kept or its process gets SIGBUS."""

import errno
import mmap
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.hidden_connection import prepare_abort
from harness.kernel import KERNEL_VERSION, requires_shared_mappings
from mounts.test_mount_eviction import start_mapper

pytestmark = requires_shared_mappings

FILE_SIZE = 1 << 20
# Like a linker, it calls no msync and ignores the result of close.
MAPPER_SCRIPT = f"""
import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
os.ftruncate(descriptor, {FILE_SIZE})
mapping = mmap.mmap(descriptor, 0)
mapping[:] = b"x" * len(mapping)
os.write(1, b"stored\\n")
sys.stdin.read()
mapping.close()
os._exit(0)
"""
# The read makes a thread of the mount wait for the writeback of the dirty page.
PAGE_LOCK_SCRIPT = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
os.ftruncate(descriptor, 1)
mapping = mmap.mmap(descriptor, 0)
print(mapping[0], flush=True)
sys.stdin.read()
mapping[0] = 1
os.pread(descriptor, 1, 0)
"""


@contextmanager
def run_mapper(path: Path, expected_exit_code: int) -> Iterator[None]:
    """Runs the block after a process has stored to `path`, and before it unmaps the file."""
    command = [sys.executable, "-c", MAPPER_SCRIPT, str(path)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        assert process.stdout is not None
        process.stdout.readline()
        yield
    assert process.returncode == expected_exit_code


@pytest.mark.parametrize("limit", ["pool", "node"])
def test_full_pool_keeps_earlier_stores_and_refuses_later_ones(
    unstarted_cluster: Cluster, limit: str
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "128MiB")
    if limit == "pool":
        cluster.run("pool", "set-quota", "data", "8MiB")
    first, second = cluster.mount(), cluster.mount()
    with run_mapper(first / "earlier", expected_exit_code=0):
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            second.write_filler(128 << 20)
        wait_until(cluster.is_data_pool_full, "the data pool is full")
    wait_until(lambda: os.statvfs(first.path).f_bavail == 0, "the shard reports no free space")
    with run_mapper(first / "later", expected_exit_code=-signal.SIGBUS):
        with open(second / "earlier", "rb") as file:
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                assert mapping[:] == b"x" * FILE_SIZE


@pytest.mark.parametrize("call_size", [256 << 10, 8 << 20])
def test_writes_that_fill_the_nodes_leave_the_reserve_to_stores(
    unstarted_cluster: Cluster, call_size: int
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    first, second = cluster.mount(), cluster.mount()
    stored_size = size = (first / "file").write_bytes(b"d" * (512 << 10))
    with start_mapper(first / "file", 0) as run_statement, open(first / "file", "ab", 0) as file:
        assert run_statement(f"mapping = mmap.mmap(descriptor, 0); mapping[:] = b's' * {size}")
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            while True:
                size += file.write(b"w" * call_size)
        assert run_statement("mapping.flush()")
    assert (second / "file").read_bytes() == (b"s" * stored_size).ljust(size, b"w")


def test_stores_beyond_the_reserve_give_eio_to_later_reads(unstarted_cluster: Cluster) -> None:
    """The writeback fails while the process exits, so no signal changes its exit code."""
    cluster, size = unstarted_cluster, 16 << 20
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    first, second = cluster.mount(), cluster.mount()
    with open(first / "file", "wb") as file:
        file.truncate(size)
    with start_mapper(first / "file", 0) as run_statement:
        assert run_statement("import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)")
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[:]")
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            second.write_filler(64 << 20)
        assert not run_statement(f"mapping[:] = b'x' * {size}; os._exit(0)")
    with open(second / "file", "rb", 0) as file:
        error_count = 0
        for offset in range(0, size, FILE_SIZE // 4):
            try:
                assert os.pread(file.fileno(), 1, offset) == b"x"
            except OSError as error:
                assert error.errno == errno.EIO
                error_count += 1
    assert error_count > 0


def test_read_that_causes_a_failed_writeback_gets_no_old_bytes(unstarted_cluster: Cluster) -> None:
    cluster, size = unstarted_cluster, 16 << 20
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    first, second = cluster.mount(), cluster.mount()
    (second / "file").write_bytes(b"o" * size)

    def read_byte(offset: int) -> bytes | int | None:
        try:
            return os.pread(file.fileno(), 1, offset)
        except OSError as error:
            return error.errno

    with open(second / "file", "rb", 0) as file, start_mapper(first / "file", 0) as run_statement:
        assert run_statement("import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)")
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[:]")
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            second.write_filler(64 << 20)
        assert run_statement(f"mapping[:] = b'x' * {size}")
        offsets = range(0, size, FILE_SIZE // 2)
        with ThreadPoolExecutor(len(offsets)) as executor:
            assert set(executor.map(read_byte, offsets)) - {b"x"} == {errno.EIO}
        assert not run_statement("os._exit(0)")


def has_blocked_thread(process_id: int, min_count: int = 1) -> bool:
    """Return whether `min_count` threads wait for a page or for its writeback."""
    paths = Path(f"/proc/{process_id}/task").glob("*/wchan")
    return sum(path.read_text().startswith(("folio_wait", "fuse_")) for path in paths) >= min_count


@pytest.mark.parametrize(
    "signal_number, kills_watchdog",
    [(signal.SIGKILL, False), (signal.SIGKILL, True), (signal.SIGABRT, False)],
    ids=["alone", "with_watchdog", "core_dump"],
)
def test_mount_that_is_killed_during_a_page_invalidation_exits(
    cluster: Cluster, signal_number: int, kills_watchdog: bool
) -> None:
    if kills_watchdog and os.geteuid() != 0:
        pytest.skip("umount --force requires root")
    mount = cluster.mount(command_prefix=["prlimit", "--core=0"])
    process_id, names = mount.process.pid, cluster.list_node_names("storage")
    watchdog_id = int(subprocess.check_output(["pgrep", "-P", str(process_id)]))
    with ExitStack() as stack:
        stack.callback(cluster.resume_nodes, *names)
        command = [sys.executable, "-c", PAGE_LOCK_SCRIPT, str(mount / "file")]
        mapper = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        stack.enter_context(mapper)
        abort_connections = stack.enter_context(prepare_abort(cluster, mount))
        assert mapper.stdin is not None and mapper.stdout is not None and mapper.stdout.readline()
        cluster.pause_nodes(*names)
        mapper.stdin.close()
        wait_until(lambda: has_blocked_thread(process_id), "the mount waits for a writeback")
        mount.process.terminate()  # The mount then invalidates its pages.
        min_count = 2 if KERNEL_VERSION >= (6, 16) else 1  # Earlier ones write back a copy.
        wait_until(lambda: has_blocked_thread(process_id, min_count), "the invalidation waits too")
        if kills_watchdog:
            os.kill(watchdog_id, signal.SIGKILL)
        mount.process.send_signal(signal_number)
        if kills_watchdog:
            abort_connections()
        wait_until(lambda: mount.process.poll() is not None, "the mount has exited")


@pytest.mark.skipif(KERNEL_VERSION <= (6, 12), reason="the lookup waits for the storage nodes")
def test_mount_that_is_killed_during_a_revocation_of_its_pages_exits(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    names = cluster.list_node_names("storage")
    (second / "file").touch()  # A new session would need the storage nodes.
    with (
        run_mapper(first / "file", expected_exit_code=0),
        prepare_abort(cluster, first) as abort_connections,
    ):
        cluster.pause_nodes(*names)  # The invalidation then waits for a writeback.
        with subprocess.Popen(["cat", second / "file"], stdout=subprocess.DEVNULL):
            try:
                try:
                    wait_until(lambda: has_blocked_thread(first.process.pid), "it blocks", 10)
                except TimeoutError:
                    pytest.skip("the shard's lease expired before the reader's request")
                first.process.kill()
                wait_until(lambda: first.process.poll() is not None, "the mount has exited")
            finally:
                abort_connections()
                second.kill()
                cluster.resume_nodes(*names)


def test_stat_after_a_failover_keeps_the_pages(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (second / "file").write_bytes(b"a")
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"b"
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        assert (second / "file").stat().st_size == 1
        fields = Path("/proc/self/smaps").read_text().partition(str(first / "file"))[2].split()
        assert fields[fields.index("Rss:") + 1] != "0"


def test_eviction_signals_the_process_whose_stores_are_lost(cluster: Cluster) -> None:
    mount = cluster.mount()
    wait_until(lambda: cluster.list_instance_ids(mount.path), "the client is listed")
    instance_ids = cluster.list_instance_ids(mount.path)
    with run_mapper(mount / "file", expected_exit_code=-signal.SIGBUS):
        cluster.run("client", "evict", *instance_ids)
        wait_until(
            lambda: set(cluster.list_instance_ids(mount.path)) - set(instance_ids),
            "the client has rejoined",
        )


def test_terminated_mount_writes_stores_back(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    with run_mapper(first / "file", expected_exit_code=0):
        first.process.terminate()
        first.process.wait()
    assert (second / "file").read_bytes() == b"x" * FILE_SIZE


def test_page_grant_survives_a_failover(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    with run_mapper(first / "file", expected_exit_code=0):
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        assert (second / "file").read_bytes() == b"x" * FILE_SIZE
