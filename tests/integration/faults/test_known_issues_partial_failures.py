"""Open waits after partial failures. Each test asserts the correct behavior."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from checker.faults import get_active_node, has_problem, interrupt_nodes
from checker.partition import MOUNT_GROUP_ID, drop_packets, mount_with_group_id
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, DiskFault, DiskFaultInjector, wait_until
from harness.delayed_replies import wait_until_stopped
from harness.proxy import Proxy
from storage.test_erasure_coding import MIB, write_file

pytestmark = pytest.mark.long_scenario

WAIT_TIMEOUT_S = 30


@pytest.mark.xfail(reason="only calls to metadata servers use a relay", raises=TimeoutError)
def test_client_without_a_route_to_a_group_reads_its_file(cluster: Cluster) -> None:
    write_file(cluster, "/file", 1)
    mount = mount_with_group_id(cluster)
    names = cluster.run_json("info", "/file")["extents"][0]["nodes"]
    with ThreadPoolExecutor(1) as executor, drop_packets(cluster, MOUNT_GROUP_ID, names):
        executor.submit(subprocess.call, ["cat", mount / "file"]).result(WAIT_TIMEOUT_S)


# Not strict: the move can end before the failures.
@pytest.mark.xfail(
    reason="a restart ends a former member's trust", raises=AssertionError, strict=False
)
def test_restarted_former_member_keeps_its_group_available(
    unstarted_cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 4, environment=disk_faults.environment)
    write_file(cluster, "/file", 12 * MIB)
    former_name, *other_names = members = cluster.run_json("info", "/file")["extents"][0]["nodes"]
    (successor_name,) = set(cluster.list_node_names("storage")) - set(members)
    disk_faults.set_fault(successor_name, DiskFault(bytes_per_s=MIB // 2))
    cluster.spawn("node", "drain", former_name)
    time.sleep(2)  # The copy takes 24 s.
    cluster.restart_nodes(former_name)
    cluster.kill_nodes(*other_names)
    wait_until(
        lambda: {node["name"] for node in cluster.get_status()["nodes"] if not node["up"]}
        == set(other_names),
        "the map shows both failures",
    )
    time.sleep(5)  # The leader takes a trusted former member back within this time.
    assert not has_problem(cluster, "groups_unavailable")


# Not strict: the shard can record the file's grants before the fault.
@pytest.mark.xfail(
    reason="the successor lacks the last grants", raises=AssertionError, strict=False
)
def test_write_after_a_failover_does_not_wait_for_an_unrelated_dead_mount(cluster: Cluster) -> None:
    mount, dead_mount = cluster.mount(), cluster.mount()
    (dead_mount / "other").write_bytes(b"x")
    server_name = get_active_node(cluster, "metadata")
    (mount / "file").write_bytes(b"old")
    dead_mount.kill()
    cluster.kill_nodes(server_name)
    with open(mount / "file", "r+b", 0) as file:
        file.write(b"new")
    assert cluster.list_instance_ids(dead_mount.path), "the write has waited for the eviction"


# Not strict: the process can stop after the mount has seen it use its reply.
@pytest.mark.xfail(reason="the mount waits for the seeker", raises=TimeoutError, strict=False)
def test_eviction_beside_a_stopped_seeker_delays_no_other_client(cluster: Cluster) -> None:
    mount, remote_path = cluster.mount("-o", "ro"), cluster.mount() / "file"
    remote_path.write_bytes(b"old")
    script = f"import os; os.lseek(0, 0, os.SEEK_END); os.kill(os.getpid(), {signal.SIGSTOP:d})"
    with ExitStack() as stack:
        file = stack.enter_context(open(mount / "file", "rb"))
        executor = stack.enter_context(ThreadPoolExecutor())
        seeker = stack.enter_context(subprocess.Popen([sys.executable, "-c", script], stdin=file))
        stack.callback(seeker.kill)
        wait_until_stopped(seeker.pid)
        cluster.run("client", "evict", *cluster.list_instance_ids(mount.path))
        executor.submit(os.truncate, remote_path, 1).result(timeout=3)


@pytest.mark.xfail(reason="the connection's timeout is fixed", raises=AssertionError)
def test_map_leader_is_elected_with_slow_handshakes_of_etcd(unstarted_cluster: Cluster) -> None:
    class SlowHandshakeProxy(Proxy):
        def alter_data(self, data: bytes, direction: str) -> bytes:
            if direction == "request" and data.startswith(b"\x16\x03\x01"):  # A ClientHello.
                time.sleep(2)
            return data

    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    config = cluster.config_path.read_text()
    with ExitStack() as stack:
        for node in cluster.list_nodes("etcd"):
            address = stack.enter_context(SlowHandshakeProxy().forward_to(node.address))
            config = config.replace(f'"{node.address}"', f'"{address}"')
        cluster.config_path.write_text(config)
        cluster.restart_nodes(*cluster.list_node_names("map"))
        result = cluster.run("status", "--wait", "--timeout", WAIT_TIMEOUT_S, check=False)
    assert result.returncode == 0, result.stderr


# Not strict: on a loaded machine, an outage can last long enough for a report.
@pytest.mark.xfail(reason="an outage is forgotten after 20 s", raises=AssertionError, strict=False)
def test_status_names_a_node_with_recurring_short_outages(cluster: Cluster) -> None:
    for uptime_s in 0, 22:
        time.sleep(uptime_s)
        with interrupt_nodes(cluster, "pause", ["storage-0"]):
            time.sleep(3)
    time.sleep(3)
    assert any("storage-0" in row["message"] for row in cluster.get_status()["problems"])
