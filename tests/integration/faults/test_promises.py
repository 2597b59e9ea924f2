"""Fault scenarios under the main job. scripts/check-promises.sh also runs the long ones."""

import os
import random
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest

from checker.audit_checks import AuditChecker
from checker.faults import (
    OUTAGE_DURATION_S,
    get_active_node,
    get_instance_id,
    has_problem,
    interrupt_nodes,
)
from checker.partition import drop_packets, restart_with_group_ids
from checker.scenario import Scenario, check_promises, enable_audit_trace, list_audit_paths
from harness import Cluster, wait_until

ROLES = ("etcd", "map", "metadata", "storage")
DOWN_CODES = {
    "etcd": "etcd_member_down",
    "map": "map_server_down",
    "metadata": "metadata_server_down",
    "storage": "node_down",
}
RANDOM_FAULT_COUNT = 12
TRANSACTION_STEPS = (
    "begun", "preparing", "prepared", "deciding", "decided", "committing", "finished", "confirmed"
)


@pytest.fixture
def cluster(unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    """A default cluster whose nodes and clients write audit traces."""
    enable_audit_trace(unstarted_cluster, monkeypatch)
    unstarted_cluster.start_all()
    return unstarted_cluster


def test_short_run_with_crashes(cluster: Cluster) -> None:
    with check_promises(cluster) as scenario:
        names = ("storage-0", get_active_node(cluster, "metadata"))
        cluster.kill_nodes(*names)
        cluster.erase_nodes(*names)
        scenario.recorder.feed.kill_readers()
        scenario.recorder.wait_for_progress()
        cluster.start_nodes(*names)


@pytest.mark.long_scenario
@pytest.mark.parametrize(
    "names",
    [
        ("storage-0", "storage-1"),
        ("storage-2", "storage-5"),
        ("storage-3", "metadata-1"),
        ("metadata-0", "metadata-1"),
        ("map-0", "map-1"),
        ("etcd-0", "etcd-1"),
    ],
    ids="+".join,
)
def test_two_nodes_erased(cluster: Cluster, names: tuple[str, str]) -> None:
    with check_promises(cluster) as scenario:
        cluster.kill_nodes(*names)
        cluster.erase_nodes(*names)
        scenario.recorder.wait_for_progress()
        cluster.start_nodes(*names)


@pytest.mark.long_scenario
def test_every_metadata_disk_erased(cluster: Cluster) -> None:
    with check_promises(cluster):
        names = cluster.list_node_names("metadata")
        cluster.kill_nodes(*names)
        cluster.erase_nodes(*names)
        cluster.start_nodes(*names)


@pytest.mark.long_scenario
@pytest.mark.parametrize("name", ["storage-0", "metadata-0", "etcd-0"])
def test_restart_from_old_disk(cluster: Cluster, name: str, tmp_path: Path) -> None:
    data_directory = cluster.get_node(name).data_directory
    with check_promises(cluster) as scenario:
        cluster.kill_nodes(name)
        shutil.copytree(data_directory, tmp_path / name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
        scenario.recorder.wait_for_progress(operation_count=200)
        cluster.kill_nodes(name)
        cluster.erase_nodes(name)
        shutil.move(tmp_path / name, data_directory)
        cluster.start_nodes(name)


@pytest.mark.long_scenario
@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_node_outage(cluster: Cluster, role: str, fault: str) -> None:
    with check_promises(cluster) as scenario:
        with interrupt_nodes(cluster, fault, [get_active_node(cluster, role)]):
            time.sleep(OUTAGE_DURATION_S if fault == "pause" else 0)
            scenario.recorder.wait_for_progress(operation_count=200)
            code = DOWN_CODES[role]
            wait_until(lambda: has_problem(cluster, code), f"{code} is reported")


@pytest.mark.long_scenario
@pytest.mark.parametrize("role", ROLES)
def test_node_partitioned(cluster: Cluster, role: str) -> None:
    group_ids = restart_with_group_ids(cluster)
    with check_promises(cluster) as scenario:
        node = cluster.get_node(get_active_node(cluster, role))
        with drop_packets(cluster, group_ids[node.name]):
            time.sleep(OUTAGE_DURATION_S)
            scenario.recorder.wait_for_progress()
            if role in ("map", "metadata"):
                assert get_active_node(cluster, role) != node.name


@pytest.mark.long_scenario
@pytest.mark.parametrize("step", TRANSACTION_STEPS)
def test_crash_in_cross_shard_transaction(cluster: Cluster, step: str) -> None:
    names = ("metadata-0", "metadata-1")
    with check_promises(cluster) as scenario:
        cluster.restart_nodes(*names, environment={"EPOCHFS_CRASH_POINT": f"transaction.{step}:20"})
        wait_until(
            lambda: all(cluster.get_node(name).pid is None for name in names),
            f"{names} have crashed at transaction.{step}",
        )
        scenario.recorder.wait_for_progress()
        cluster.start_nodes(*names)


@pytest.mark.long_scenario
@pytest.mark.parametrize("step", TRANSACTION_STEPS)
def test_crash_in_one_cross_shard_rename(cluster: Cluster, step: str) -> None:
    """Without other load, the transaction that crashes is certainly this rename."""
    mount = cluster.mount()
    for name in ("source", "destination"):
        (mount / name).mkdir()
        (mount / name / "file").write_text(name)
    assert len({cluster.run_json("info", name)["shard"] for name in ("source", "destination")}) == 2
    cluster.run("feed", "register", "consumer")
    names = cluster.list_node_names("metadata")
    cluster.restart_nodes(*names, environment={"EPOCHFS_CRASH_POINT": f"transaction.{step}"})
    cluster.wait_until_healthy()
    with subprocess.Popen(["mv", mount / "source/file", mount / "destination/file"]) as rename:
        wait_until(
            lambda: any(node.pid is None for node in cluster.list_nodes("metadata")),
            f"a metadata server has crashed at transaction.{step}",
        )
        cluster.run("cluster", "stop", cluster.directory, *names)
        cluster.start_nodes(*names)
    assert rename.returncode == 0
    new_mount = cluster.mount()
    assert os.listdir(new_mount / "source") == []
    assert (new_mount / "destination/file").read_text() == "source"
    assert [record["type"] for record in cluster.read_feed("consumer")].count("rename") == 1
    cluster.wait_until_healthy()
    cluster.run("fsck")


@pytest.mark.long_scenario
@pytest.mark.parametrize("trigger", ["lease", "command"])
def test_paused_client_evicted_and_resumed(
    cluster: Cluster, trigger: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A child's exec closes inherited files, which blocks on a paused mount. vfork would hold the
    # interpreter lock for that time, and no thread could resume the mount.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    with check_promises(cluster) as scenario:
        writer, reader = scenario.mounts[:2]
        scenario.evicted_clients.add(0)
        writer_id = get_instance_id(cluster, writer)
        with open(writer / "unclosed", "wb", buffering=0) as file:
            file.write(b"acknowledged")
            if trigger == "command":
                cluster.spawn("client", "evict", writer_id)
            writer.pause()
            try:
                with open(reader / "unclosed", "ab") as successor:
                    successor.write(b" successor")
            finally:
                writer.resume()
            with pytest.raises(OSError, match="Input/output error"):
                file.write(b" stale")
        scenario.recorder.wait_for_progress()
        for mount in scenario.mounts:
            assert (mount / "unclosed").read_bytes() == b"acknowledged successor"
        inode = (reader / "unclosed").stat().st_ino
        successor_id = get_instance_id(cluster, reader)
    audit = AuditChecker.from_files(list_audit_paths(cluster))
    assert audit.min_barrier_epochs[successor_id, inode] >= audit.blocklist_epochs[writer_id]


@pytest.mark.long_scenario
def test_running_client_evicted(cluster: Cluster) -> None:
    with check_promises(cluster) as scenario:
        scenario.evicted_clients.update([0, 1])
        for index in range(20):
            cluster.run("client", "evict", get_instance_id(cluster, scenario.mounts[index % 2]))
            scenario.recorder.wait_for_progress()


@pytest.mark.long_scenario
@pytest.mark.parametrize("role", ["map", "metadata", "storage"])
def test_key_revoked_during_failover(cluster: Cluster, role: str) -> None:
    mounts = [cluster.mount("--config", cluster.create_key(name)) for name in ("revoked", "kept")]
    with check_promises(cluster, mounts) as scenario:
        scenario.revoked_clients.add(0)
        descriptor = os.open(mounts[0] / "unclosed", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"acknowledged")
        with interrupt_nodes(cluster, "kill", [get_active_node(cluster, role)]):
            cluster.run("key", "revoke", "revoked")
            with open(mounts[1] / "unclosed", "ab") as successor:
                successor.write(b" successor")
        with pytest.raises(OSError):
            os.write(descriptor, b" stale")
        with suppress(OSError):
            os.close(descriptor)
        assert (mounts[1] / "unclosed").read_bytes() == b"acknowledged successor"


@pytest.mark.long_scenario
def test_client_killed_with_two_storage_nodes_erased(cluster: Cluster) -> None:
    names = ("storage-0", "storage-1")
    with check_promises(cluster) as scenario:
        scenario.evicted_clients.add(0)
        scenario.mounts[0].process.kill()
        cluster.kill_nodes(*names)
        cluster.erase_nodes(*names)
        scenario.recorder.wait_for_progress()
        cluster.start_nodes(*names)


def inject_random_fault(
    cluster: Cluster, scenario: Scenario, generator: random.Random, names: list[str]
) -> None:
    """Interrupt the nodes `names`, possibly evict the first mount, and wait for the recovery."""
    fault = generator.choice(["kill", "erase", "pause"])
    print(fault, names)
    if generator.random() < 0.5:
        cluster.run("client", "evict", get_instance_id(cluster, scenario.mounts[0]))
    with interrupt_nodes(cluster, fault, names):
        time.sleep(generator.uniform(0, 6))
    scenario.recorder.wait_for_progress()
    cluster.wait_until_healthy()


@pytest.mark.long_scenario
@pytest.mark.parametrize("seed", range(3))
def test_random_faults(cluster: Cluster, seed: int) -> None:
    generator = random.Random(seed)
    with check_promises(cluster) as scenario:
        scenario.evicted_clients.add(0)
        for _ in range(RANDOM_FAULT_COUNT):
            role = generator.choice(["metadata", "storage"])
            names = [generator.choice(cluster.list_node_names(role))]
            names.append(generator.choice(sorted({*cluster.list_node_names()} - {*names})))
            inject_random_fault(cluster, scenario, generator, names)


@pytest.mark.long_scenario
def test_consumer_killed_and_resumed(cluster: Cluster) -> None:
    with check_promises(cluster) as scenario:
        for _ in range(10):
            scenario.recorder.feed.kill_readers()
            scenario.recorder.wait_for_progress()


@pytest.mark.long_scenario
def test_etcd_down(cluster: Cluster) -> None:
    with check_promises(cluster):
        names = cluster.list_node_names("etcd")
        cluster.kill_nodes(*names)
        time.sleep(OUTAGE_DURATION_S)
        cluster.start_nodes(*names)


@pytest.mark.long_scenario
def test_cpu_saturation_causes_no_eviction_or_failover(cluster: Cluster) -> None:
    all_cores = os.sched_getaffinity(0)
    cluster.stop_all()
    os.sched_setaffinity(0, sorted(all_cores)[-2:])  # Inherited by every node and client.
    try:
        cluster.start_all()
        with check_promises(cluster):
            initial_status = cluster.get_status()
            cluster.run("bench", "--clients", 64, "--seconds", 20)
            status = cluster.get_status()
    finally:
        os.sched_setaffinity(0, all_cores)
    assert status["map_leader"] == initial_status["map_leader"]
    assert status["shards"] == initial_status["shards"]
    assert status["recent_evictions"] == initial_status["recent_evictions"]
