"""Long scenarios with nodes that keep running on slow, hung or failing disks, or lose packets."""

import random
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import pytest

from checker.faults import OUTAGE_DURATION_S, get_active_node, get_instance_id
from checker.partition import drop_random_packets, restart_with_group_ids
from checker.scenario import check_promises, enable_audit_trace
from harness import Cluster, DiskFault, DiskFaultInjector, wait_until

pytestmark = pytest.mark.long_scenario

DISK_FAULTS = {
    "slow": DiskFault(read_delay_ms=10, write_delay_ms=20, max_jitter_ms=400),
    "hung": DiskFault(is_hung=True),
    "failing": DiskFault(fails_reads=True, fails_writes=True, fails_syncs=True),
}
LOSS_PERCENT = 40
FAULT_ROUND_COUNT = 4


@pytest.fixture
def cluster(
    unstarted_cluster: Cluster, disk_faults: DiskFaultInjector, monkeypatch: pytest.MonkeyPatch
) -> Cluster:
    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    for name, value in disk_faults.environment.items():
        monkeypatch.setenv(name, value)  # Restarted nodes inherit it too.
    enable_audit_trace(unstarted_cluster, monkeypatch)
    unstarted_cluster.start_all()
    return unstarted_cluster


@contextmanager
def inject_disk_fault(
    cluster: Cluster, disk_faults: DiskFaultInjector, node_name: str, fault_name: str
) -> Iterator[None]:
    disk_faults.set_fault(node_name, DISK_FAULTS[fault_name])
    try:
        yield
    finally:
        disk_faults.clear_fault(node_name)
    if fault_name == "failing":  # A node exits after a failed write.
        cluster.run("cluster", "stop", cluster.directory, node_name)
        cluster.start_nodes(node_name)


@pytest.mark.parametrize("fault_name", DISK_FAULTS)
def test_disk_fault_evicts_no_client(
    cluster: Cluster, disk_faults: DiskFaultInjector, fault_name: str
) -> None:
    with check_promises(cluster), ExitStack() as faults:
        for node_name in ("storage-0", "storage-1", get_active_node(cluster, "metadata")):
            faults.enter_context(inject_disk_fault(cluster, disk_faults, node_name, fault_name))
        time.sleep(2 * OUTAGE_DURATION_S)


def test_clients_are_served_while_a_node_hangs_in_an_aio_submission(
    cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    def is_node_down() -> bool:
        nodes = cluster.get_status()["nodes"]
        return any(node["name"] == "storage-0" and not node["up"] for node in nodes)

    with check_promises(cluster) as scenario:
        disk_faults.set_fault("storage-0", DiskFault(blocks_aio_submissions=True))
        try:
            time.sleep(2 * OUTAGE_DURATION_S)
            has_used_aio = is_node_down()
            scenario.recorder.wait_for_progress()
        finally:
            disk_faults.clear_fault("storage-0")
    if not has_used_aio:
        pytest.skip("storage-0 does not use AIO on this file system or at this disk latency")


@pytest.mark.parametrize("is_full", [False, True], ids=["EIO", "ENOSPC"])
def test_clients_are_served_after_a_disk_error_ends_a_metadata_server(
    cluster: Cluster, disk_faults: DiskFaultInjector, is_full: bool
) -> None:
    with check_promises(cluster) as scenario:
        name = get_active_node(cluster, "metadata")
        disk_faults.set_fault(name, DiskFault(fails_writes=True, fails_syncs=True, is_full=is_full))
        wait_until(lambda: cluster.get_node(name).pid is None, f"{name} has exited", 150)
        scenario.recorder.wait_for_progress()
        disk_faults.clear_fault(name)
        cluster.start_nodes(name)


@pytest.mark.parametrize("role", ["map", "metadata", "storage"])
def test_packet_loss_evicts_no_client(cluster: Cluster, role: str) -> None:
    group_ids = restart_with_group_ids(cluster)
    with check_promises(cluster):
        with drop_random_packets(cluster, group_ids[get_active_node(cluster, role)], LOSS_PERCENT):
            time.sleep(2 * OUTAGE_DURATION_S)


def test_evictions_and_failovers_during_partial_failures(
    cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    """Streams are recovered while one replica has pending disk writes and another loses packets."""
    generator = random.Random(0)
    group_ids = restart_with_group_ids(cluster)
    with check_promises(cluster) as scenario:
        scenario.evicted_clients.add(0)
        for round_index in range(FAULT_ROUND_COUNT):
            instance_id = get_instance_id(cluster, scenario.mounts[0])
            disk_node_name, lossy_name = generator.sample(cluster.list_node_names("storage"), 2)
            fault_name = ("hung", "slow")[round_index % 2]
            with (
                inject_disk_fault(cluster, disk_faults, disk_node_name, fault_name),
                drop_random_packets(cluster, group_ids[lossy_name], LOSS_PERCENT),
            ):
                cluster.run("client", "evict", instance_id)
                cluster.restart_nodes(get_active_node(cluster, "metadata"))
                time.sleep(generator.uniform(0, OUTAGE_DURATION_S))
            scenario.recorder.wait_for_progress()
