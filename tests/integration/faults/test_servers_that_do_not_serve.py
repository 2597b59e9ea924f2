"""Long scenarios with metadata servers that send heartbeats, but do not serve. Each fault lasts
until the shard has another server and the clients have made progress without an operator."""

import itertools
import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from checker.faults import get_active_node
from checker.partition import (
    MOUNT_GROUP_ID,
    drop_matching_packets,
    drop_packets,
    drop_random_packets,
    make_sender_condition,
    mount_with_group_id,
    restart_with_group_ids,
)
from checker.scenario import Scenario, check_promises, enable_audit_trace
from harness import Cluster, DiskFault, DiskFaultInjector, wait_until
from harness.waiting import DEFAULT_TIMEOUT_S

pytestmark = pytest.mark.long_scenario

LOSS_PERCENT = 20
PATH_MTU_BYTES = 1500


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


def make_shard_directories(cluster: Cluster, mount_path: Path) -> list[Path]:
    """Return a new directory on each shard."""
    shard_count = len(cluster.get_status()["shards"])
    directories: dict[int, Path] = {}
    for name in (f"directory-{index}" for index in range(10 * shard_count)):
        (mount_path / name).mkdir()
        directories[cluster.run_json("info", f"/{name}")["shard"]] = mount_path / name
        if len(directories) == shard_count:
            return list(directories.values())
    raise AssertionError(f"new directories reached only shards={sorted(directories)}")


def rename_between_shards(directories: list[Path], stop_event: threading.Event) -> float:
    """Write a file and rename it, for each pair of `directories` in turn. Return the longest
    duration of that in seconds."""
    max_duration_s = 0.0
    for source, target in itertools.cycle(itertools.permutations(directories, 2)):
        if stop_event.wait(0.02):
            break
        start_time = time.monotonic()
        (source / "new").write_bytes(b"content")
        (source / "new").rename(target / "renamed")
        max_duration_s = max(max_duration_s, time.monotonic() - start_time)
    return max_duration_s


@contextmanager
def check_every_shard(cluster: Cluster) -> Iterator[Scenario]:
    """Like check_promises, whose workloads may miss the faulty shard or link."""
    directories = make_shard_directories(cluster, cluster.mount().path)
    stop_event = threading.Event()
    executor = ThreadPoolExecutor()
    with check_promises(cluster) as scenario:
        renames = executor.submit(rename_between_shards, directories, stop_event)
        try:
            yield scenario
        finally:
            stop_event.set()
            executor.shutdown(wait=False)  # Cluster.close ends a blocked call.
        print(f"max_stall_s={renames.result(DEFAULT_TIMEOUT_S):.1f} load={os.getloadavg()[0]:.0f}")


def get_servers(cluster: Cluster) -> tuple[str, str]:
    """Return the active server and the standby of shard 0."""
    shard = cluster.get_status()["shards"][0]
    return shard["server"], shard["standby"]


@contextmanager
def hang_disk(disk_faults: DiskFaultInjector, node_name: str) -> Iterator[None]:
    disk_faults.set_fault(node_name, DiskFault(is_hung=True))
    try:
        yield
    finally:
        disk_faults.clear_fault(node_name)


def wait_for_exclusion(cluster: Cluster, scenario: Scenario, code: str, *names: str) -> None:
    """Wait until a problem with `code` names all of `names`, one of them has no role left, and the
    clients have made progress."""

    def is_excluded() -> bool:
        status = cluster.get_status()
        used_names = {shard[role] for shard in status["shards"] for role in ("server", "standby")}
        return not used_names.issuperset(names) and any(
            problem["code"] == code and all(name in problem["message"] for name in names)
            for problem in status["problems"]
        )

    wait_until(is_excluded, f"status reports {code} for {names}, and one of them has no role")
    scenario.recorder.wait_for_progress()
    assert cluster.get_status()["recent_evictions"] == []


def test_hung_disk_of_the_active_server(cluster: Cluster, disk_faults: DiskFaultInjector) -> None:
    with check_every_shard(cluster) as scenario:
        active, _ = get_servers(cluster)
        with hang_disk(disk_faults, active):
            wait_for_exclusion(cluster, scenario, "disk_hung", active)


def test_hung_disk_of_the_standby(cluster: Cluster, disk_faults: DiskFaultInjector) -> None:
    with check_every_shard(cluster) as scenario:
        active, standby = get_servers(cluster)
        with hang_disk(disk_faults, standby):
            cluster.kill_nodes(active)
            wait_for_exclusion(cluster, scenario, "disk_hung", standby)
        cluster.start_nodes(active)


def test_server_that_only_clients_cannot_reach(cluster: Cluster) -> None:
    restart_with_group_ids(cluster)
    with check_every_shard(cluster) as scenario:
        active, _ = get_servers(cluster)
        with drop_packets(cluster, os.getgid(), [active]):
            wait_for_exclusion(cluster, scenario, "server_unreachable", active)


def test_path_that_drops_large_packets(cluster: Cluster) -> None:
    mounts = [cluster.mount() for _ in range(2)]  # One client cannot move a shard.
    active, _ = get_servers(cluster)
    host, port = cluster.get_node(active).address.split(":")
    value = bytes(2 * PATH_MTU_BYTES)
    with (
        ThreadPoolExecutor() as executor,
        drop_matching_packets(f"ip daddr {host} tcp dport {port} meta length gt {PATH_MTU_BYTES}"),
    ):
        calls = [executor.submit(os.setxattr, mount.path, "user.large", value) for mount in mounts]
        for call in calls:
            call.result(DEFAULT_TIMEOUT_S)
    assert get_servers(cluster)[0] != active
    assert cluster.get_status()["recent_evictions"] == []


@pytest.mark.parametrize("direction", ["dport", "sport"])
def test_standby_whose_storage_path_drops_large_packets(cluster: Cluster, direction: str) -> None:
    group_ids = restart_with_group_ids(cluster)
    mount = cluster.mount()
    active, standby = get_servers(cluster)
    nodes = [node for node in cluster.list_nodes() if node.role == "storage"]
    ports = ",".join(node.address.split(":")[1] for node in nodes)
    value = bytes(2 * PATH_MTU_BYTES)
    sender = make_sender_condition(cluster, group_ids[standby], [node.name for node in nodes])
    mark = os.getpid()  # The clusters of concurrent tests have the same ports and group ids.
    with drop_matching_packets(
        f"{sender} ct mark set {mark} meta length 0",  # Marks the connection, and drops nothing.
        f"ct mark {mark} tcp {direction} {{ {ports} }} meta length gt {PATH_MTU_BYTES}",
    ):
        os.setxattr(mount.path, "user.before", value)
        cluster.kill_nodes(active)
        os.setxattr(mount.path, "user.after", value)
        wait_until(lambda: standby not in get_servers(cluster), f"{standby} has left shard 0")
        messages = [problem["message"] for problem in cluster.get_status()["problems"]]
        assert any(standby in message and "storage" in message for message in messages), messages
    assert os.getxattr(mount.path, "user.before") == value


def test_servers_that_cannot_reach_each_other(cluster: Cluster) -> None:
    group_ids = restart_with_group_ids(cluster)
    with check_every_shard(cluster) as scenario:
        first, second = (shard["server"] for shard in cluster.get_status()["shards"][:2])
        with (
            drop_packets(cluster, group_ids[first], [second]),
            drop_packets(cluster, group_ids[second], [first]),
        ):
            wait_for_exclusion(cluster, scenario, "server_unreachable", first, second)


def test_servers_that_cannot_connect_to_the_map_leader(cluster: Cluster) -> None:
    """The leader's own connections work, so each server answers its pings."""
    group_ids = restart_with_group_ids(cluster)
    with check_every_shard(cluster) as scenario:
        for role in ("storage", "metadata"):
            leader = get_active_node(cluster, "map")
            with ExitStack() as faults:
                for name in cluster.list_node_names(role):
                    faults.enter_context(drop_packets(cluster, group_ids[name], [leader]))
                wait_until(lambda: get_active_node(cluster, "map") != leader, f"{leader} resigns")
                cluster.wait_until_healthy()
                scenario.recorder.wait_for_progress()


def test_packet_loss(cluster: Cluster) -> None:
    group_ids = restart_with_group_ids(cluster)
    with check_every_shard(cluster) as scenario:
        active, _ = get_servers(cluster)
        with drop_random_packets(cluster, group_ids[active], LOSS_PERCENT):
            wait_for_exclusion(cluster, scenario, "packet_loss", active)


def test_active_server_and_standby_without_storage(cluster: Cluster) -> None:
    group_ids = restart_with_group_ids(cluster)
    storage_names = cluster.list_node_names("storage")
    with check_every_shard(cluster) as scenario, ExitStack() as faults:
        names = get_servers(cluster)
        for name in names:
            faults.enter_context(drop_packets(cluster, group_ids[name], storage_names))
        for name in names:
            wait_for_exclusion(cluster, scenario, "server_unreachable", name)


@pytest.mark.parametrize("peers", ["storage", "clients"])
def test_packet_loss_towards_one_kind_of_peer(cluster: Cluster, peers: str) -> None:
    group_ids = restart_with_group_ids(cluster)
    with check_every_shard(cluster) as scenario:
        active, _ = get_servers(cluster)
        if peers == "storage":
            group_id, names = group_ids[active], cluster.list_node_names("storage")
        else:
            group_id, names = os.getgid(), [active]
        with drop_random_packets(cluster, group_id, LOSS_PERCENT, names):
            wait_for_exclusion(cluster, scenario, "packet_loss", active)


def test_server_that_only_one_client_cannot_reach(cluster: Cluster) -> None:
    with check_promises(cluster, [mount_with_group_id(cluster)]) as scenario:
        active, _ = get_servers(cluster)
        with drop_packets(cluster, MOUNT_GROUP_ID, [active]):
            prefix = ["setpriv", f"--regid={MOUNT_GROUP_ID}", "--clear-groups"]
            # It is anonymous, so it does not count as a second client that could move the shard.
            fsck = cluster.spawn("fsck", command_prefix=prefix)
            start_time = time.monotonic()
            (scenario.mounts[0] / "relayed").write_text("content")
            print(f"max_stall_s={time.monotonic() - start_time:.1f}")
            wait_until(
                lambda: any(
                    f"{active} does not answer clients" in problem["message"]
                    for problem in cluster.get_status()["problems"]
                ),
                f"status reports that a client cannot reach {active}",
            )
            output, _ = fsck.communicate(timeout=DEFAULT_TIMEOUT_S)
            assert fsck.returncode == 0, output
            scenario.recorder.wait_for_progress()
        status = cluster.get_status()
        assert status["recent_evictions"] == []
        assert status["shards"][0]["server"] == active
