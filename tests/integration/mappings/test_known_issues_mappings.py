"""Open bugs of mapped files. Each test asserts the correct behavior."""

import errno
import mmap
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.hidden_connection import prepare_abort
from harness.kernel import requires_shared_mappings
from mappings.test_mount_mapping_failures import PAGE_LOCK_SCRIPT, has_blocked_thread
from mappings.test_mount_pinned_pages import (
    CONTENT,
    DATA,
    MARGIN,
    MappedFile,
    read_on_other_client,
    sync_and_read_remotely,
)
from mounts.test_mount_eviction import (
    STORE_WITHOUT_LOAD,
    WAIT_FOR_SIGNAL,
    block_next_scan,
    evict_mount,
    evict_mount_with_store,
    mount_with_blockable_scans,
    start_mapper,
)

pytestmark = requires_shared_mappings

EXIT_TIMEOUT_S = 5


@pytest.mark.xfail(
    reason="the second read loads a page that the first has pinned",
    raises=(AssertionError, OSError),
)
def test_concurrent_direct_reads_may_share_a_page(cluster: Cluster) -> None:
    mount, remote_mount, source_mount = cluster.mount(), cluster.mount(), cluster.mount()
    margin = b"m" * len(MARGIN)
    (source_mount / "source").write_bytes(DATA)
    (remote_mount / "margin").write_bytes(margin)
    (mount / "file").write_bytes(bytes(len(CONTENT)))
    signals: list[int] = []
    with ExitStack() as stack:
        old_handler = signal.signal(signal.SIGBUS, lambda number, frame: signals.append(number))
        stack.callback(signal.signal, signal.SIGBUS, old_handler or signal.SIG_DFL)
        stack.callback(mount.unmount)  # No signal may follow the handler's removal.
        file = stack.enter_context(open(mount / "file", "r+b", 0))
        mapping = stack.enter_context(mmap.mmap(file.fileno(), 0))
        target = MappedFile(mount / "file", remote_mount / "file", file, mapping, source_mount, [])
        with target.run_during_read(), open(remote_mount / "margin", "rb", 0) as source:
            read_on_other_client(target)
            with memoryview(mapping)[: len(margin)] as buffer:
                assert source.readinto(buffer) == len(margin)
        assert sync_and_read_remotely(target) == margin + CONTENT[len(margin):]
    assert not signals


# Not strict: the store can be written back before the pause.
@pytest.mark.xfail(
    reason="a signal cannot change the status of an exiting process",
    raises=AssertionError,
    strict=False,
)
def test_exiting_process_notices_its_failed_writeback(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (first / "file").write_bytes(b"a")
    wait_until(lambda: cluster.list_instance_ids(first.path), "the client is listed")
    program = (
        "import mmap, os, sys\n"
        "mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)\n"
        "mapping[:] = b'b'\n"
        "print(flush=True)\n"
        "sys.stdin.read()\n"
        "os._exit(0)"
    )
    command = [sys.executable, "-c", program, str(first / "file")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin is not None and process.stdout is not None
        process.stdout.readline()
        instance_ids = cluster.list_instance_ids(first.path)
        first.pause()
        try:
            process.stdin.close()
            cluster.run("client", "evict", *instance_ids)
            content = (second / "file").read_bytes()
        finally:
            first.resume()
    assert content == b"b" or process.returncode != 0


@pytest.mark.xfail(
    reason="only the scan of /proc finds a process without a load", raises=AssertionError
)
def test_process_that_unmaps_before_the_scan_gets_sigbus(cluster: Cluster, tmp_path: Path) -> None:
    mount, remote_path = mount_with_blockable_scans(cluster, tmp_path), cluster.mount() / "file"
    (mount / "file").write_bytes(bytes(1))
    with start_mapper(mount / "file", -signal.SIGBUS) as run_statement:
        block_next_scan(run_statement, tmp_path / "marker")
        assert run_statement("mapping = mmap.mmap(descriptor, 0)")
        assert run_statement(STORE_WITHOUT_LOAD)
        evict_mount_with_store(cluster, mount, remote_path)
        run_statement("mapping.close()")
        (tmp_path / "marker").unlink()
        assert not run_statement(f"import time; time.sleep({EXIT_TIMEOUT_S})")


@pytest.mark.xfail(reason="FUSE does not tell a load from a store", raises=AssertionError)
def test_load_from_a_writable_mapping_succeeds_on_a_full_pool(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "128MiB")
    mount = cluster.mount()
    (mount / "file").write_bytes(b"a")
    cluster.run("pool", "set-quota", "data", "8MiB")
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        mount.write_filler(128 << 20)
    wait_until(lambda: os.statvfs(mount.path).f_bavail == 0, "the shard reports no free space")
    with start_mapper(mount / "file", expected_exit_code=0) as run_statement:
        run_statement("assert mmap.mmap(descriptor, 0)[:] == b'a'")


@pytest.mark.skipif(os.geteuid() != 0, reason="umount --force requires root")
# Not strict: has_blocked_thread can also find a thread that waits for the local disk.
@pytest.mark.xfail(
    reason="only another process can abort the connection",
    raises=subprocess.TimeoutExpired,
    strict=False,
)
def test_mount_that_is_killed_with_its_watchdog_exits(cluster: Cluster) -> None:
    mount, names = cluster.mount(), cluster.list_node_names("storage")
    watchdog_id = int(subprocess.check_output(["pgrep", "-P", str(mount.process.pid)]))
    with ExitStack() as stack:
        stack.callback(cluster.resume_nodes, *names)
        command = [sys.executable, "-c", PAGE_LOCK_SCRIPT, str(mount / "file")]
        mapper = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        stack.enter_context(mapper)
        stack.enter_context(prepare_abort(cluster, mount))
        assert mapper.stdin is not None and mapper.stdout is not None and mapper.stdout.readline()
        cluster.pause_nodes(*names)
        mapper.stdin.close()
        wait_until(lambda: has_blocked_thread(mount.process.pid), "a writeback is blocked")
        os.kill(watchdog_id, signal.SIGKILL)
        mount.process.kill()
        mount.process.wait(EXIT_TIMEOUT_S)


@pytest.mark.xfail(reason="the page reserves quota for stores", raises=AssertionError)
def test_read_only_mapping_of_a_writable_sparse_file_loads_at_the_quota(cluster: Cluster) -> None:
    expression = "mmap.mmap(os.open('file', os.O_RDONLY), 0, access=mmap.ACCESS_READ)[0] == 97"
    mount, allocated_size = cluster.mount(), 1 << 20
    (mount / "file").write_bytes(b"a" * allocated_size)
    os.truncate(mount / "file", 32 * allocated_size)
    cluster.run("quota", "set", "/", "--bytes", allocated_size)
    command = ["prlimit", "--core=0", sys.executable, "-c", f"import mmap, os; assert {expression}"]
    with open(mount / "file", "r+b"):
        assert subprocess.run(command, cwd=mount.path).returncode == 0


@pytest.mark.xfail(reason="each process that loads a page counts as a user", raises=AssertionError)
def test_debugger_gets_no_sigbus_for_a_lost_store(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_bytes(b"\0")
    with start_mapper(mount / "file", -signal.SIGBUS) as run_statement:
        assert run_statement("import ctypes; mapping = mmap.mmap(descriptor, 0)")
        assert run_statement(
            "address = ctypes.addressof(ctypes.c_char.from_buffer(mapping)); "
            "open(sys.argv[1] + '.target', 'w').write(f'{os.getpid()} {address}')"
        )
        process_id, address = (mount / "file.target").read_text().split()
        with start_mapper(Path(f"/proc/{process_id}/mem"), 0) as run_debugger:
            assert run_debugger(f"os.pread(descriptor, 1, {address})")
            assert run_statement("mapping[0]")
            evict_mount(cluster, mount, lambda: run_statement("mapping[0] = 1"))
            assert not run_statement(WAIT_FOR_SIGNAL)
            (mount / "file.target").unlink()  # Follows the mount's last signal.
