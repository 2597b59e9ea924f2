"""Open bugs of evictions at a cluster's limits. Each test asserts the correct behavior."""

import mmap
import os
import resource
import subprocess
import sys
from contextlib import suppress

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, DiskFault, DiskFaultInjector, wait_until
from harness.kernel import requires_shared_mappings
from harness.program import REPOSITORY_DIRECTORY
from libraries.test_library_connection_limit import WRITERS_PROGRAM
from mounts.test_mount_eviction import start_mapper

pytestmark = pytest.mark.long_scenario


def read_scattered_stores(cluster: Cluster, disk_faults: DiskFaultInjector) -> set[bytes]:
    """Store 1 to every second page on full nodes, and return the bytes that another mount reads."""
    size, results = 64 << 20, set()
    options = *MINIMAL_CLUSTER_OPTIONS, "--storage-quota", "128MiB"
    cluster.start_all(*options, environment=disk_faults.environment)
    first, second = cluster.mount(), cluster.mount()
    (second / "file").write_bytes(bytes(size))
    instance_ids = wait_until(lambda: cluster.list_instance_ids(first.path), "the mount is listed")
    with open(second / "file", "rb", 0) as file, start_mapper(first / "file", 0) as run_statement:
        run_statement("import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)")
        run_statement("mapping = mmap.mmap(descriptor, 0); mapping[:]")
        with suppress(OSError):
            second.write_filler(2 * size)
        for name in cluster.list_node_names("storage"):
            disk_faults.set_fault(name, DiskFault(write_delay_ms=10))
        run_statement(f"for offset in range(0, {size}, {2 * mmap.PAGESIZE}): mapping[offset] = 1")
        for offset in reversed(range(0, size, size // 8)):
            with suppress(OSError):
                results.add(os.pread(file.fileno(), 1, offset))
        if cluster.list_instance_ids(first.path) != instance_ids:
            pytest.fail("the mount was evicted")
    return results


@requires_shared_mappings
def test_scattered_stores_on_full_nodes_evict_no_mount(
    unstarted_cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    assert read_scattered_stores(unstarted_cluster, disk_faults) <= {b"\0", b"\1"}
    assert unstarted_cluster.get_status()["recent_evictions"] == []


@requires_shared_mappings
def test_scattered_lost_stores_give_no_old_bytes(
    unstarted_cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    assert b"\0" not in read_scattered_stores(unstarted_cluster, disk_faults)


# Not strict: the refused clients may stop their attempts.
@pytest.mark.xfail(
    reason="a refusal suspends all evictions", raises=subprocess.TimeoutExpired, strict=False
)
def test_dead_writer_is_evicted_while_its_server_refuses_clients(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    dead_mount, mount = cluster.mount(), cluster.mount()
    (mount / "file").touch()
    pid, log_path = cluster.get_node("metadata-0").pid, cluster.log_directory / "metadata-0.log"
    assert pid is not None
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (256, 256))
    command = [sys.executable, "-c", WRITERS_PROGRAM, str(cluster.config_path)]
    with start_mapper(dead_mount / "file", 0) as run_statement:
        run_statement("os.write(descriptor, b'x')")
        with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY / "python") as writers:
            try:
                wait_until(lambda: "refusing clients" in log_path.read_text(), "a refusal")
                dead_mount.kill()
                subprocess.run(["cat", mount / "file"], check=True, timeout=25)
            finally:
                writers.kill()
                run_statement("os._exit(0)")
