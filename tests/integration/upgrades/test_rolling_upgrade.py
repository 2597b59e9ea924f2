"""Replaces the servers of a running cluster of the previous release, one at a time."""

import errno
import json
import threading
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from checker.faults import get_active_node
from checker.history import read_operations
from checker.scenario import MAIN_JOB_OPTIONS, Scenario, check_promises, enable_audit_trace
from harness import EPOCHFS, Cluster, Mount, wait_until
from harness.program import PREVIOUS_EPOCHFS, Environment

pytestmark = pytest.mark.long_scenario

MAX_STALL_S = 3
ROLES = ("map", "metadata", "storage")
LEVEL_REFUSAL = "this program supports feature_level=1, but the cluster has feature_level=2"


@pytest.fixture
def cluster(unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    """A default cluster that the previous release has created and runs."""
    assert PREVIOUS_EPOCHFS.exists(), "run scripts/build-previous-release.sh"
    enable_audit_trace(unstarted_cluster, monkeypatch)
    cluster = unstarted_cluster
    cluster.run("cluster", "up", cluster.directory, program=PREVIOUS_EPOCHFS)
    return cluster


def list_old_servers(cluster: Cluster) -> list[str]:
    """Return the servers that are up with the previous release."""
    old_version = cluster.run("--version", program=PREVIOUS_EPOCHFS).stdout.split()[1]
    return sorted(cluster.get_status()["versions"].get(old_version, []))


def list_servers(cluster: Cluster, roles: Sequence[str] = ROLES) -> list[str]:
    return [name for role in roles for name in cluster.list_node_names(role)]


def start_old_node(cluster: Cluster, name: str) -> None:
    """Start a node that may exit at once."""
    cluster.run("cluster", "start", cluster.directory, name, check=False, program=PREVIOUS_EPOCHFS)


def read_log(cluster: Cluster, pattern: str) -> str:
    return "".join(path.read_text() for path in cluster.log_directory.glob(f"{pattern}.log"))


def wait_until_recovered(cluster: Cluster, down_names: Sequence[str]) -> None:
    """Wait as the manual says. That accepts a dead storage node once its data is repaired."""
    if all(name.startswith("storage") for name in down_names):
        cluster.run("status", "--wait")
        return

    def is_recovered() -> bool:
        problems = cluster.get_status()["problems"]
        return all(any(name in row["message"] for name in down_names) for row in problems)

    wait_until(is_recovered, f"only {down_names} are missing")


def replace_servers(
    cluster: Cluster,
    names: Iterable[str],
    program: Path,
    down_names: Sequence[str] = (),
    environment: Environment | None = None,
) -> None:
    for name in names:
        if name in down_names:
            continue
        cluster.run("cluster", "stop", cluster.directory, name)
        cluster.run(
            "cluster", "start", cluster.directory, name, program=program, environment=environment
        )
        wait_until_recovered(cluster, down_names)


def get_upgrade_refusal(cluster: Cluster) -> str:
    result = cluster.run("cluster", "upgrade", check=False)
    assert result.returncode != 0
    assert cluster.get_status()["feature_level"] == 1
    return result.stderr


@contextmanager
def check_promises_and_stalls(cluster: Cluster, mounts: Sequence[Mount] = ()) -> Iterator[Scenario]:
    with check_promises(cluster, mounts) as scenario:
        yield scenario
    max_latency_s = max(
        (call.end_ns - call.start_ns) / 1e9
        for call in read_operations(cluster.log_directory / "history")
        if call.end_ns is not None and call.kind not in ("lock", "populate")
    )
    assert max_latency_s <= MAX_STALL_S


@contextmanager
def run_old_library_clients(cluster: Cluster) -> Iterator[None]:
    """Repeat the previous release's main job, which verifies its files, around the body."""
    stop_event = threading.Event()

    def repeat_job() -> float:
        max_latency_s = 0.0
        while not stop_event.is_set():
            output = cluster.run("bench", *MAIN_JOB_OPTIONS, program=PREVIOUS_EPOCHFS).stdout
            max_latency_s = max(max_latency_s, json.loads(output)["max_ms"] / 1000)
        return max_latency_s

    with ThreadPoolExecutor() as executor:
        job = executor.submit(repeat_job)
        try:
            yield
        finally:
            stop_event.set()
    print(f"old_main_job_max_latency_s={job.result()}")
    assert job.result() <= MAX_STALL_S


@pytest.mark.parametrize("down_names", [(), ("storage-5",)], ids=["all-up", "node-down"])
def test_upgrade_downgrade_and_upgrade(cluster: Cluster, down_names: Sequence[str]) -> None:
    old_mounts = [cluster.mount(program=PREVIOUS_EPOCHFS) for _ in range(2)]
    if down_names:  # The rolling restart follows the repair.
        config = cluster.config_path.read_text()
        cluster.config_path.write_text(f"repair_delay_seconds = 10\n{config}")
        replace_servers(cluster, cluster.list_node_names("map"), PREVIOUS_EPOCHFS)
        cluster.kill_nodes(*down_names)
        wait_until_recovered(cluster, down_names)
    with check_promises_and_stalls(cluster, old_mounts), run_old_library_clients(cluster):
        # In these orders, each role of either release meets each other role of both.
        replace_servers(cluster, list_servers(cluster), EPOCHFS, down_names)
        replace_servers(cluster, list_servers(cluster), PREVIOUS_EPOCHFS, down_names)
        assert {*list_old_servers(cluster), *down_names} == set(list_servers(cluster))
        roles = ("metadata", "storage", "map")
        replace_servers(cluster, list_servers(cluster, roles), EPOCHFS, down_names)
        assert list_old_servers(cluster) == []
        if down_names:
            cluster.start_nodes(*down_names)
    cluster.run("fsck", program=PREVIOUS_EPOCHFS)

    for mount in old_mounts:
        mount.unmount()
    cluster.run("cluster", "upgrade")
    assert cluster.get_status()["feature_level"] == 2
    cluster.run("fsck")


def test_encryption_is_turned_on_while_clients_run(cluster: Cluster) -> None:
    replace_servers(cluster, list_servers(cluster), EPOCHFS)
    assert "require_encryption = true" in cluster.run("cluster", "upgrade").stdout
    with check_promises_and_stalls(cluster):
        config = cluster.config_path.read_text()
        cluster.config_path.write_text(f"require_encryption = true\n{config}")
        replace_servers(cluster, list_servers(cluster), EPOCHFS)
    assert "protocol_version=3; expected 4" in read_log(cluster, "storage-*")


def test_command_names_what_is_old(cluster: Cluster) -> None:
    old_mount, new_mount = cluster.mount(program=PREVIOUS_EPOCHFS), cluster.mount()
    cluster.run("feed", "register", "audit")
    consumer = cluster.spawn("feed", "read", "audit", "--follow", program=PREVIOUS_EPOCHFS)
    (old_mount / "file").write_text("content")
    cluster.spawn("feed", "read", "audit", "--follow")
    assert consumer.stdout is not None and consumer.stdout.readline()

    def check_refusal(old_names: Sequence[str]) -> None:
        refusal = get_upgrade_refusal(cluster)
        assert [name for name in list_servers(cluster) if name in refusal] == old_names
        assert str(old_mount.path) in refusal and str(new_mount.path) not in refusal
        assert refusal.count("consumer instance_id=") == 1

    check_refusal(list_servers(cluster))  # The leader is old.
    assert "cluster upgrade" in cluster.run("snapshot", "create", "early", check=False).stderr
    with pytest.raises(FileNotFoundError):
        (new_mount / ".snapshots").stat()
    old_names = ["map-2", "metadata-3", "storage-5"]
    cluster.kill_nodes("map-2")
    new_names = [name for name in list_servers(cluster) if name not in old_names]
    replace_servers(cluster, new_names, EPOCHFS, down_names=["map-2"])
    start_old_node(cluster, "map-2")
    check_refusal(old_names)

    replace_servers(cluster, old_names, EPOCHFS)
    old_mount.kill()
    consumer.kill()
    with open(new_mount / "file") as file:
        assert "Evicted the clients" in cluster.run("cluster", "upgrade").stdout
        assert file.read() == "content"


@pytest.mark.parametrize("step", ["checked", "committed"])
def test_crash_during_the_command_with_old_nodes_down(cluster: Cluster, step: str) -> None:
    old_names = ["metadata-3", "storage-5"]
    new_names = [name for name in list_servers(cluster) if name not in old_names]
    replace_servers(cluster, new_names, EPOCHFS)
    # Only the leader gets the crash point.
    cluster.kill_nodes("map-1", "map-2")
    cluster.restart_nodes("map-0", environment={"EPOCHFS_CRASH_POINT": f"cluster_upgrade.{step}"})
    assert get_active_node(cluster, "map") == "map-0"
    cluster.start_nodes("map-1", "map-2")
    cluster.kill_nodes("metadata-3")
    cluster.pause_nodes("storage-5")
    wait_until(lambda: not list_old_servers(cluster), "the old nodes are down")

    with check_promises_and_stalls(cluster) as scenario:
        # The command waits for the dead client, and meanwhile an old one registers.
        cluster.mount(program=PREVIOUS_EPOCHFS).kill()
        upgrade = cluster.spawn("cluster", "upgrade")
        late_mount = cluster.mount(program=PREVIOUS_EPOCHFS)
        assert upgrade.wait() != 0
        assert str(late_mount.path) in read_log(cluster, "cluster-*")
        late_mount.unmount()

        cluster.run("cluster", "upgrade")
        assert cluster.get_node("map-0").pid is None
        assert cluster.get_status()["feature_level"] == 2

        cluster.resume_nodes("storage-5")
        wait_until(lambda: cluster.get_node("storage-5").pid is None, "storage-5 has exited")
        for name in ("map-0", *old_names):
            start_old_node(cluster, name)
        for name in old_names:
            wait_until(
                lambda: "map delta has format_version=3" in read_log(cluster, name),
                f"{name} refuses the map",
            )
        scenario.recorder.wait_for_progress()
        assert list_old_servers(cluster) == ["map-0"]
        cluster.run("cluster", "stop", cluster.directory, "map-0", *old_names)
        cluster.start_nodes("map-0", *old_names)


def test_previous_release_refuses_an_upgraded_cluster(cluster: Cluster, tmp_path: Path) -> None:
    old_mount = cluster.mount(program=PREVIOUS_EPOCHFS)
    (old_mount / "file").write_text("content")
    cluster.run("map", "backup", tmp_path / "level-1.backup")
    replace_servers(cluster, list_servers(cluster), EPOCHFS)
    old_mount.pause()
    cluster.run("client", "evict", *cluster.list_instance_ids(old_mount.path))
    cluster.run("cluster", "upgrade")
    (cluster.mount() / "file").write_text("changed")
    old_mount.resume()
    with pytest.raises(OSError) as error:
        (old_mount / "file").read_text()
    assert error.value.errno in (errno.EIO, errno.EACCES)
    wait_until(lambda: LEVEL_REFUSAL in read_log(cluster, "mount-*"), "the old mount is refused")

    def run_old_command(*arguments: str | Path) -> str:
        result = cluster.run(*arguments, check=False, program=PREVIOUS_EPOCHFS)
        assert result.returncode != 0
        return result.stderr

    old_mount_point = tmp_path / "mount"
    old_mount_point.mkdir()
    assert LEVEL_REFUSAL in run_old_command("mount", old_mount_point)
    assert LEVEL_REFUSAL in run_old_command("feed", "list")
    assert "format_version=3" in run_old_command("status")
    cluster.run("map", "backup", tmp_path / "level-2.backup")

    cluster.run("cluster", "stop", cluster.directory, *list_servers(cluster))
    for name in ("map-0", "storage-0"):
        start_old_node(cluster, name)
    wait_until(lambda: "etcd has format_version=4" in read_log(cluster, "map-0"), "map-0 refuses")
    wait_until(lambda: cluster.get_node("storage-0").pid is None, "storage-0 has exited")
    assert "format_version=2" in read_log(cluster, "storage-0")

    cluster.stop_all()
    cluster.erase_nodes(*cluster.list_node_names("etcd"))
    cluster.start_nodes(*cluster.list_node_names("etcd"))
    start_old_node(cluster, "map-0")
    refusal = run_old_command("map", "restore", tmp_path / "level-2.backup", "--force")
    assert "backup has format_version=3" in refusal

    cluster.kill_nodes("map-0")
    cluster.start_nodes(*list_servers(cluster))
    cluster.run("map", "restore", tmp_path / "level-1.backup")
    cluster.stop_all()
    cluster.start_all()
    assert cluster.get_status()["feature_level"] == 2
    assert (cluster.mount() / "file").read_text() == "changed"
