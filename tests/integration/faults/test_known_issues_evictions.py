"""Open bugs of evictions at a cluster's limits. Each test asserts the correct behavior."""

import mmap
import os
from contextlib import suppress

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, DiskFault, DiskFaultInjector, wait_until
from harness.kernel import requires_shared_mappings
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
