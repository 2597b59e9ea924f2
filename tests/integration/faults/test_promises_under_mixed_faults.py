"""Long scenarios with partial partitions, damaged disks, maintenance and overlapping faults."""

import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from checker.faults import (
    OUTAGE_DURATION_S,
    get_active_node,
    get_instance_id,
    has_problem,
    interrupt_nodes,
    prepare_full_restart,
)
from checker.history import OPERATIONS_FILE
from checker.partition import (
    MOUNT_GROUP_ID,
    drop_packets,
    isolate_mount,
    mount_with_group_id,
    restart_with_group_ids,
)
from checker.recorder import Recorder, finish_killed_recording
from checker.scenario import MOUNT_COUNT, assert_no_violation, check_promises, enable_audit_trace
from harness import Cluster, wait_until

pytestmark = pytest.mark.long_scenario

SEED_COUNT = int(os.environ.get("EPOCHFS_SEED_COUNT", 3))
FAULT_ROUND_COUNT = 8
SLOWDOWN_COUNT = 50
LARGE_ENTRY_COUNT = 20_000  # A listing takes several requests to the shard.
KILLED_HISTORY_SIZE = 5 << 20
CORRUPTION_INTERVAL = 64 << 10


@pytest.fixture
def cluster(unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    enable_audit_trace(unstarted_cluster, monkeypatch)
    unstarted_cluster.start_all()
    return unstarted_cluster


@pytest.mark.parametrize("destination_role", [None, "metadata", "storage"])
def test_client_partitioned(cluster: Cluster, destination_role: str | None) -> None:
    """The client keeps its caches, streams and locks while the others take over its files."""
    node_names = cluster.list_node_names(destination_role)
    with check_promises(cluster, [mount_with_group_id(cluster)]) as scenario:
        scenario.evicted_clients.add(0)
        # The recorded threads of a partitioned client soon block, so this file tests its cache.
        cached_path, writer_path = (mount / "cached/file" for mount in scenario.mounts[:2])
        cached_path.parent.mkdir()
        cached_path.write_text("old")
        with ThreadPoolExecutor() as executor:
            scenario.recorder.wait_for_progress()  # The write grant ends meanwhile.
            descriptor = os.open(cached_path, os.O_RDONLY)
            assert os.pread(descriptor, 3, 0) == b"old"
            with isolate_mount(cluster, scenario.mounts[0], node_names):
                writer_path.write_text("new")
                content = executor.submit(os.pread, descriptor, 3, 0)
                time.sleep(OUTAGE_DURATION_S)
        with suppress(OSError):  # EIO after an eviction.
            assert content.result() == b"new"
        with suppress(OSError):
            os.close(descriptor)


@pytest.mark.parametrize(
    ("source_role", "destination_role"),
    [
        ("metadata", "map"),
        ("metadata", "metadata"),
        ("metadata", "storage"),
        ("storage", "map"),
        ("map", "etcd"),
    ],
)
def test_node_partitioned_from_one_role(
    cluster: Cluster, source_role: str, destination_role: str
) -> None:
    """Clients still reach the node, whose map or lease becomes stale."""
    group_ids = restart_with_group_ids(cluster)
    with check_promises(cluster) as scenario:
        scenario.evicted_clients.add(0)
        instance_id = get_instance_id(cluster, scenario.mounts[0])
        group_id = group_ids[get_active_node(cluster, source_role)]
        with drop_packets(cluster, group_id, cluster.list_node_names(destination_role)):
            cluster.spawn("client", "evict", instance_id)
            time.sleep(OUTAGE_DURATION_S)


def test_slow_storage_nodes_with_evictions_and_failovers(cluster: Cluster) -> None:
    """Writers leave a slow replica's segments, whose streams are then recovered."""
    generator = random.Random(0)
    with check_promises(cluster) as scenario:
        scenario.evicted_clients.add(0)
        for node in cluster.list_nodes("storage"):
            assert node.pid is not None
            for _ in range(SLOWDOWN_COUNT):
                os.kill(node.pid, signal.SIGSTOP)
                time.sleep(generator.uniform(0.01, 0.1))
                os.kill(node.pid, signal.SIGCONT)
                time.sleep(0.005)
            cluster.run("client", "evict", get_instance_id(cluster, scenario.mounts[0]))
            cluster.restart_nodes(node.name, generator.choice(cluster.list_node_names("metadata")))
            scenario.recorder.wait_for_progress()
            cluster.wait_until_healthy()


def test_every_node_killed(cluster: Cluster) -> None:
    with check_promises(cluster) as scenario:
        for _ in range(3):
            prepare_full_restart(cluster).run()
            scenario.recorder.wait_for_progress()


def test_every_node_and_client_killed(cluster: Cluster) -> None:
    """The recorder and its feed consumer are killed too."""
    mounts = [cluster.mount() for _ in range(MOUNT_COUNT)]
    history_directory = cluster.log_directory / "history"
    command = [sys.executable, "-m", "checker", "record", history_directory, "--entries=100"]
    command += ["--config", cluster.config_path, "--seconds=900", "--verification-mount=unused"]
    command += ["--mounts", *(mount.path for mount in mounts)]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    operations_path = history_directory / OPERATIONS_FILE
    arguments = [str(argument) for argument in command]
    with subprocess.Popen(arguments, env=environment, start_new_session=True) as recorder:
        try:
            wait_until(
                lambda: operations_path.exists()
                and operations_path.stat().st_size > KILLED_HISTORY_SIZE,
                f"{operations_path} has {KILLED_HISTORY_SIZE} bytes",
            )
            cluster.kill_nodes(*cluster.list_node_names())
        finally:
            os.killpg(recorder.pid, signal.SIGKILL)
            for mount in mounts:
                mount.kill()
    cluster.start_all()
    finish_killed_recording(cluster.config_path, history_directory, cluster.mount().path)
    assert_no_violation(cluster, history_directory, evicted_clients=range(MOUNT_COUNT))


def test_etcd_erased_and_restored(cluster: Cluster) -> None:
    """The restore evicts every client, so the main job does not run."""
    mount_paths = [cluster.mount().path for _ in range(MOUNT_COUNT)]
    history_directory = cluster.log_directory / "history"
    cluster.run("map", "backup", cluster.directory / "map.backup")
    with Recorder(cluster.config_path, mount_paths, history_directory) as recorder:
        with interrupt_nodes(cluster, "kill", ["metadata-0", "storage-0"]):
            recorder.wait_for_progress(operation_count=200)
        cluster.wait_until_healthy()
        with interrupt_nodes(cluster, "erase", cluster.list_node_names("etcd")):
            pass
        wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")
        restart = prepare_full_restart(cluster)
        cluster.run("map", "restore", cluster.directory / "map.backup")
        restart.run()
        recorder.wait_for_progress()
        recorder.finish_recording(cluster.mount().path)
    assert_no_violation(cluster, history_directory, evicted_clients=range(MOUNT_COUNT))


def test_large_directory_listed_through_failovers(cluster: Cluster) -> None:
    with check_promises(cluster, stable_entry_count=LARGE_ENTRY_COUNT) as scenario:
        for name in cluster.list_node_names("metadata"):
            with interrupt_nodes(cluster, "erase", [name]):
                scenario.recorder.wait_for_progress(operation_count=200)
            cluster.wait_until_healthy()


def test_storage_nodes_added_drained_and_lost(cluster: Cluster) -> None:
    with check_promises(cluster):
        cluster.run("cluster", "add-storage", cluster.directory)
        cluster.run("node", "drain", "storage-0")
        cluster.run("node", "remove", "storage-0")
        cluster.kill_nodes("storage-1")
        cluster.erase_nodes("storage-1")
        wait_until(lambda: has_problem(cluster, "node_down"), "storage-1 is down")
        cluster.run("node", "lost", "storage-1")


def test_containers_of_two_nodes_corrupted(cluster: Cluster) -> None:
    with check_promises(cluster) as scenario:
        for node in cluster.list_nodes("storage")[:2]:
            cluster.kill_nodes(node.name)
            for path in (node.data_directory / "containers").iterdir():
                with open(path, "r+b") as container:
                    for offset in range(0, path.stat().st_size, CORRUPTION_INTERVAL):
                        os.pwrite(container.fileno(), b"corrupt", offset + CORRUPTION_INTERVAL // 3)
            cluster.start_nodes(node.name)
        scenario.recorder.wait_for_progress(operation_count=200)
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        wait_until(lambda: cluster.run("fsck", check=False).returncode == 0, "fsck finds no damage")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_overlapping_random_faults(cluster: Cluster, seed: int) -> None:
    """In each round, faults begin at different times on two nodes and on one client."""
    generator = random.Random(seed)
    group_ids = restart_with_group_ids(cluster)
    names = cluster.list_node_names()
    server_names = [name for name in names if not name.startswith("etcd")]
    with check_promises(cluster, [mount_with_group_id(cluster)]) as scenario:
        scenario.evicted_clients.add(0)
        for _ in range(FAULT_ROUND_COUNT):
            instance_id = get_instance_id(cluster, scenario.mounts[0])
            targets = [*generator.sample(server_names, 2), "mount"]
            generator.shuffle(targets)
            with ExitStack() as faults:
                for target in targets:
                    destination_names = generator.sample(names, len(names) // 2)
                    fault = generator.choice(["kill", "erase", "pause", "partition"])
                    print(target, fault, destination_names)
                    if target == "mount" and fault in ("kill", "erase"):
                        cluster.spawn("client", "evict", instance_id)
                    elif target == "mount" or (fault == "partition" and target in group_ids):
                        group_id = group_ids.get(target, MOUNT_GROUP_ID)
                        faults.enter_context(drop_packets(cluster, group_id, destination_names))
                    else:
                        fault = "pause" if fault == "partition" else fault
                        faults.enter_context(interrupt_nodes(cluster, fault, [target]))
                        if fault != "pause":
                            group_ids.pop(target, None)  # It restarts with the default group id.
                    time.sleep(generator.uniform(0, 3))
            scenario.recorder.wait_for_progress()
            cluster.wait_until_healthy()
