"""`status`, `client`, `pool`, `node` and `map`, and the map service on real etcd."""

import errno
import os
from pathlib import Path
from typing import Any

import pytest

from harness import Cluster, wait_until
from harness.disk_faults import DiskFault, DiskFaultInjector

MIB = 1024 * 1024


def get_problems(cluster: Cluster) -> dict[str, Any]:
    return {problem["code"]: problem for problem in cluster.get_status()["problems"]}


def get_data_pool(cluster: Cluster) -> Any:
    return next(pool for pool in cluster.get_status()["pools"] if pool["name"] == "data")


def write_files(directory: Path, prefix: str) -> dict[str, bytes]:
    contents = {f"{prefix}-{index}/file": os.urandom(100_000) for index in range(20)}
    for name, content in contents.items():
        (directory / name).parent.mkdir()
        (directory / name).write_bytes(content)
    return contents


def verify_files(directory: Path, contents: dict[str, bytes]) -> None:
    for name, content in contents.items():
        assert (directory / name).read_bytes() == content, name


def test_status_of_a_healthy_cluster(shared_cluster: Cluster) -> None:
    shared_cluster.wait_until_healthy()
    status = shared_cluster.get_status()
    assert [pool["name"] for pool in status["pools"]] == ["data", "metadata", "feed"]
    assert [shard["shard"] for shard in status["shards"]] == [0, 1, 2, 3]
    assert sorted(node["name"] for node in status["nodes"]) == shared_cluster.list_node_names(
        "storage"
    )
    assert "storage-5" in shared_cluster.run("status").stdout


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        ("pool set-quota data 0", "`none` removes"),
        ("pool set-quota data many", "many"),
        ("pool set-quota other 1G", "other"),
        ("pool set-quota metadata 1G", "metadata not in {data,feed}"),
        ("client evict 999999", "never issued"),
        ("node drain unknown", "no storage node named unknown"),
        ("node remove storage-0", "epochfs node drain storage-0"),
        ("node lost storage-0", "is up"),
        ("map restore", "nothing to restore"),
    ],
)
def test_invalid_request_is_refused(
    shared_cluster: Cluster, command: str, expected_message: str
) -> None:
    result = shared_cluster.run(*command.split(), check=False)
    assert result.returncode != 0
    assert expected_message in result.stderr


def test_map_survives_the_loss_of_its_leader_and_two_etcd_members(cluster: Cluster) -> None:
    cluster.run("pool", "set-quota", "data", "1.5 GiB")
    previous_status = cluster.get_status()
    cluster.kill_nodes(previous_status["map_leader"], "etcd-0")
    cluster.pause_nodes("etcd-1")
    wait_until(lambda: cluster.run("status", check=False).returncode == 0, "a leader is elected")
    assert get_data_pool(cluster)["quota_bytes"] == 1536 * MIB
    cluster.run("pool", "set-quota", "data", "none")
    assert get_data_pool(cluster)["quota_bytes"] is None
    assert cluster.get_status()["epoch"] > previous_status["epoch"]


def test_evicted_mount_rejoins_as_a_new_instance(cluster: Cluster) -> None:
    mount = cluster.mount()
    contents = write_files(mount.path, "before")

    def list_instance_ids() -> set[int]:
        return set(cluster.list_instance_ids(mount.path))

    (instance_id,) = list_instance_ids()
    previous_epoch = cluster.get_status()["epoch"]
    assert int(cluster.run("client", "evict", instance_id).stdout) > previous_epoch
    assert cluster.get_status()["recent_evictions"][-1]["instance_id"] == instance_id
    assert wait_until(list_instance_ids, "the mount has rejoined") != {instance_id}
    verify_files(mount.path, contents)


def test_quota_makes_the_pool_full_until_it_is_removed(cluster: Cluster) -> None:
    mount = cluster.mount()
    contents = write_files(mount.path, "before")
    cluster.run("pool", "set-quota", "data", "1MiB")
    wait_until(lambda: bool(get_data_pool(cluster)["full"]), "the data pool is full")
    assert "epochfs pool set-quota data" in get_problems(cluster)["pool_full"]["resolution"]

    def get_write_errno() -> int | None:
        try:
            (mount / "new").write_bytes(b"data")
        except OSError as error:
            return error.errno
        return None

    assert wait_until(get_write_errno, "a write fails") == errno.ENOSPC
    verify_files(mount.path, contents)
    cluster.run("pool", "set-quota", "data", "none")
    wait_until(lambda: get_write_errno() is None, "a write succeeds")


def test_files_survive_the_replacement_of_storage_nodes(cluster: Cluster) -> None:
    contents = write_files(cluster.mount().path, "before")
    new_name = cluster.run("cluster", "add-storage", cluster.directory).stdout.strip()
    cluster.run("node", "add", new_name)
    for name in ("storage-0", "storage-1"):
        cluster.run("node", "drain", name)
        cluster.run("node", "remove", name)
    cluster.kill_nodes("storage-2")
    wait_until(lambda: "node_down" in get_problems(cluster), "storage-2 is down")
    assert "epochfs node lost storage-2" in get_problems(cluster)["node_down"]["resolution"]
    cluster.run("node", "lost", "storage-2")
    cluster.wait_until_healthy()
    cluster.run("node", "remove", "storage-2")
    assert len(cluster.get_status()["nodes"]) == 4
    verify_files(cluster.mount().path, contents)


def test_removed_metadata_server_exits_when_it_returns(cluster: Cluster) -> None:
    name = "metadata-0"
    cluster.pause_nodes(name)
    wait_until(lambda: cluster.run("node", "remove", name, check=False).returncode == 0, "removal")
    cluster.resume_nodes(name)

    def is_listed() -> bool:
        return name in [server["name"] for server in cluster.get_status()["metadata_servers"]]

    wait_until(lambda: cluster.get_node(name).pid is None or is_listed(), "it exits or rejoins")
    assert not is_listed()
    assert "was removed" in (cluster.log_directory / f"{name}.log").read_text()


def test_old_backup_restores_everything_after_etcd_is_erased(cluster: Cluster) -> None:
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    cluster.run("cluster", "add-storage", cluster.directory)
    cluster.run("feed", "register", "indexer")
    mount = cluster.mount()
    contents = write_files(mount.path, "after-backup")
    mount.unmount()
    records = cluster.read_feed("indexer")
    cluster.kill_nodes(*cluster.list_node_names())
    for role in ("etcd", "map", "metadata"):
        cluster.erase_nodes(*cluster.list_node_names(role))

    result = cluster.run("cluster", "up", cluster.directory, check=False)
    assert result.returncode != 0
    assert "epochfs map restore" in result.stderr
    cluster.run("map", "restore", backup_path)
    cluster.stop_all()
    cluster.start_all()
    verify_files(cluster.mount().path, contents)
    restored_records = cluster.read_feed("indexer")
    assert len(records) >= 2 * len(contents)
    assert all(record in restored_records for record in records)


def test_add_storage_waits_until_a_slow_node_has_joined(
    cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    name = f"storage-{len(cluster.list_nodes('storage'))}"
    disk_faults.set_fault(name, DiskFault(write_delay_ms=500))
    cluster.run("cluster", "add-storage", cluster.directory, environment=disk_faults.environment)
    cluster.run("node", "add", name)
