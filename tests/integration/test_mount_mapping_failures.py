"""On a full pool, or when its client ends, a store is kept or its process gets SIGBUS."""

import errno
import mmap
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings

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


@contextmanager
def run_mapper(path: Path, expected_exit_code: int) -> Iterator[None]:
    """Runs the block after a process has stored to `path`, and before it unmaps the file."""
    command = [sys.executable, "-c", MAPPER_SCRIPT, str(path)]
    environment = {name: "handle_sigbus=0" for name in ("ASAN_OPTIONS", "TSAN_OPTIONS")}
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | environment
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
            (second / "filler").write_bytes(bytes(128 << 20))
        wait_until(cluster.is_data_pool_full, "the data pool is full")
    wait_until(lambda: os.statvfs(first.path).f_bavail == 0, "the shard reports no free space")
    with run_mapper(first / "later", expected_exit_code=-signal.SIGBUS):
        with open(second / "earlier", "rb") as file:
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                assert mapping[:] == b"x" * FILE_SIZE


def test_mount_that_is_killed_during_a_page_invalidation_exits(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()

    def is_invalidating() -> bool:
        paths = Path(f"/proc/{first.process.pid}/task").glob("*/wchan")
        return any(path.read_text().startswith(("folio_wait", "fuse_wait")) for path in paths)

    names = cluster.list_node_names("storage")
    (second / "file").touch()  # A new session would need the storage nodes.
    with run_mapper(first / "file", expected_exit_code=0):
        cluster.pause_nodes(*names)  # The invalidation then waits for a writeback.
        with subprocess.Popen(["cat", second / "file"], stdout=subprocess.DEVNULL):
            try:
                wait_until(is_invalidating, "a thread of the mount waits for a page")
                first.process.kill()
                wait_until(lambda: first.process.poll() is not None, "the mount has exited")
            finally:
                if first.process.poll() is None:
                    subprocess.run(["umount", "--force", "--no-canonicalize", first.path])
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
