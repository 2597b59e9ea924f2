"""Measures what a failure costs with default settings. The limits assume an idle machine."""

import errno
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import epochfs
from checker.domains import (
    HOST_FAULTS,
    TARGETS,
    interrupt_hosts,
    make_shard_directories,
    select_nodes,
    start_rack_cluster,
    wait_for_verified_files,
)
from harness import Cluster

pytestmark = [pytest.mark.long_scenario, pytest.mark.parametrize("run_index", range(3))]

FAULT_DELAY_S = 5
MAX_HOST_LOSS_STALL_MS = 5000
MAX_DEAD_CLIENT_DELAY_S = 15
MAX_UNRELATED_DELAY_S = 3
QUOTA_BYTES = 1 << 30
WRITE_RATE_BYTES_PER_S = 200 << 20
WRITER_COUNT = 8
WRITE_SIZE = 1 << 20
MAX_OVERSHOOT = 0.05


@pytest.mark.parametrize(
    ("fault", "role", "max_stall_ms"),
    [
        ("kill", "storage", 500),
        ("pause", "storage", 1000),
        ("kill", "metadata", 3000),
        ("pause", "metadata", 5000),
    ],
)
def test_longest_stall(
    cluster: Cluster, fault: str, role: str, max_stall_ms: int, run_index: int
) -> None:
    mount_paths = ",".join(str(cluster.mount().path) for _ in range(8))
    job = cluster.spawn("bench", "--mounts", mount_paths, "--rate", 556, "--seconds", 15, "--json")
    time.sleep(FAULT_DELAY_S)
    inject_fault = cluster.kill_nodes if fault == "kill" else cluster.pause_nodes
    shard_server_name = cluster.get_status()["shards"][run_index]["server"]
    inject_fault(shard_server_name if role == "metadata" else f"storage-{run_index}")
    report = json.loads(job.communicate()[0])
    print(f"{fault} {role}: max_ms={report['max_ms']:.0f} p99_ms={report['p99_ms']:.1f}")
    assert job.returncode == 0
    assert report["max_ms"] <= max_stall_ms


@pytest.mark.parametrize("target", TARGETS)
@pytest.mark.parametrize("fault", HOST_FAULTS)
def test_longest_stall_after_a_host_loss(
    unstarted_cluster: Cluster, fault: str, target: str, run_index: int
) -> None:
    cluster = unstarted_cluster
    start_rack_cluster(cluster)
    nodes = select_nodes(cluster, target)
    directories = make_shard_directories(cluster, cluster.mount().path)
    mount_paths = ",".join(str(cluster.mount().path) for _ in range(8))
    job = cluster.spawn("bench", "--mounts", mount_paths, "--rate", 556, "--seconds", 15, "--json")
    wait_for_verified_files(job)
    time.sleep(run_index / 3)  # Varies the time since the leader's last commit.
    with interrupt_hosts(cluster, fault, nodes):
        start_time = time.monotonic()
        for directory in directories:
            (directory / "file").write_text("content")
        all_shards_ms = 1000 * (time.monotonic() - start_time)
        report = json.loads(job.communicate()[0])
    print(f"{fault} {target}: max_ms={report['max_ms']:.0f} all_shards_ms={all_shards_ms:.0f}")
    assert job.returncode == 0
    assert max(report["max_ms"], all_shards_ms) <= MAX_HOST_LOSS_STALL_MS


def test_dead_client_delay(cluster: Cluster, run_index: int) -> None:
    writer, successor = cluster.mount(), cluster.mount()
    descriptor = os.open(writer / "log", os.O_WRONLY | os.O_CREAT)
    time.sleep(run_index)  # Varies the time since the last lease renewal.
    os.write(descriptor, b"first")
    writer.kill()
    start_time = time.monotonic()
    with open(successor / "log", "ab") as file:
        file.write(b" second")
    delay_s = time.monotonic() - start_time
    with pytest.raises(OSError):
        os.close(descriptor)
    print(f"dead client: delay_s={delay_s:.1f}")
    assert (successor / "log").read_bytes() == b"first second"
    assert delay_s <= MAX_DEAD_CLIENT_DELAY_S


def test_create_after_a_failover_beside_a_dead_client(cluster: Cluster, run_index: int) -> None:
    dead, survivor = cluster.mount(), cluster.mount()
    (dead / "theirs").write_text("content")
    (survivor / "first").touch()  # Revokes the other mount's grant on the whole directory.
    server_name = cluster.get_status()["shards"][0]["server"]
    time.sleep(run_index)  # Varies whether the shard has recorded the grants.
    dead.kill()
    start_time = time.monotonic()
    cluster.kill_nodes(server_name)
    (survivor / "ours").write_text("content")
    delay_s = time.monotonic() - start_time
    print(f"unrelated create: delay_s={delay_s:.2f}")
    assert delay_s <= MAX_UNRELATED_DELAY_S


def test_dead_client_and_a_failover_under_load(cluster: Cluster, run_index: int) -> None:
    dead, survivor = cluster.mount(), cluster.mount()
    mount_paths = ",".join(str(cluster.mount().path) for _ in range(8))
    (survivor / "older").write_text("content")
    job = cluster.spawn("bench", "--mounts", mount_paths, "--rate", 556, "--seconds", 15, "--json")
    wait_for_verified_files(job)
    server = cluster.get_node(cluster.get_status()["shards"][0]["server"])
    assert server.pid is not None
    descriptor = os.open(dead / "log", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first")
    time.sleep(FAULT_DELAY_S)
    dead.kill()
    death_time = time.monotonic()
    time.sleep(1 + 1.5 * run_index)
    os.kill(server.pid, signal.SIGSTOP)
    fault_time = time.monotonic()
    (survivor / "older").write_text("replacement")
    unrelated_delay_s = time.monotonic() - fault_time
    with open(survivor / "log", "ab") as file:
        file.write(b" second")
    delay_s = time.monotonic() - death_time
    with pytest.raises(OSError):
        os.close(descriptor)
    report = json.loads(job.communicate()[0])
    print(f"{delay_s=:.1f} {unrelated_delay_s=:.2f} max_ms={report['max_ms']:.0f}")
    assert job.returncode == 0
    assert (survivor / "log").read_bytes() == b"first second"
    assert delay_s <= MAX_DEAD_CLIENT_DELAY_S
    assert max(unrelated_delay_s, report["max_ms"] / 1000) <= MAX_UNRELATED_DELAY_S


def test_quota_overshoot(cluster: Cluster, run_index: int) -> None:
    cluster.run("pool", "set-quota", "data", QUOTA_BYTES)
    block = os.urandom(WRITE_SIZE)
    interval_s = WRITE_SIZE * WRITER_COUNT / WRITE_RATE_BYTES_PER_S

    def write_until_full(client: epochfs.Client, name: str) -> int:
        with client.open_raw(name, os.O_WRONLY | os.O_CREAT) as file:
            with pytest.raises(OSError) as error:
                while True:
                    write_time = start_time + file.tell() / WRITE_SIZE * interval_s
                    time.sleep(max(0, write_time - time.monotonic()))
                    file.write(block)
            assert error.value.errno == errno.ENOSPC
            return file.tell()

    with (
        epochfs.Client(cluster.config_path) as client,
        ThreadPoolExecutor(WRITER_COUNT) as executor,
    ):
        start_time = time.monotonic()
        names = map(str, range(WRITER_COUNT))
        byte_count = sum(executor.map(lambda name: write_until_full(client, name), names))
        rate_mib_per_s = byte_count / (time.monotonic() - start_time) / (1 << 20)
    overshoot = byte_count / QUOTA_BYTES - 1
    print(f"quota: overshoot={overshoot:.2%} rate_mib_per_s={rate_mib_per_s:.0f}")
    assert abs(overshoot) <= MAX_OVERSHOOT
