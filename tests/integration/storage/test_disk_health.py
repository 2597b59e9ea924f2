"""`epochfs status` and the map react to disks that hang or are slow while their nodes run."""

import json
from pathlib import Path

import pytest

from harness import Cluster, DiskFault, DiskFaultInjector, wait_until

FILE_COUNT = 20


@pytest.fixture
def cluster(unstarted_cluster: Cluster, disk_faults: DiskFaultInjector) -> Cluster:
    unstarted_cluster.start_all(environment=disk_faults.environment)
    return unstarted_cluster


def write_until_reported(cluster: Cluster, directory: Path, code: str, node_name: str) -> None:
    def is_reported() -> bool:
        for index in range(FILE_COUNT):
            (directory / str(index)).write_text(f"content {index}")
        problems = cluster.get_status()["problems"]
        return any(row["code"] == code and f" {node_name} " in row["message"] for row in problems)

    wait_until(is_reported, f"status reports {code} for {node_name}")


def list_problem_codes(cluster: Cluster) -> list[str]:
    status = json.loads(cluster.run("status", "--json", check=False).stdout)
    return [row["code"] for row in status["problems"]]


def list_down_nodes(cluster: Cluster) -> list[str]:
    return [node["name"] for node in cluster.get_status()["nodes"] if not node["up"]]


def test_node_with_a_hung_disk_is_down_until_the_disk_responds(
    cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    disk_faults.set_fault("storage-0", DiskFault(is_hung=True))
    write_until_reported(cluster, cluster.mount().path, "disk_hung", "storage-0")
    assert list_down_nodes(cluster) == ["storage-0"]

    disk_faults.clear_fault("storage-0")
    cluster.run("status", "--wait")
    assert list_down_nodes(cluster) == []
    reader = cluster.mount()
    for index in range(FILE_COUNT):
        assert (reader / str(index)).read_text() == f"content {index}"


def test_node_with_a_slow_disk_is_named_and_stays_up(
    cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    disk_faults.set_fault("storage-1", DiskFault(write_delay_ms=500))
    disk_faults.set_fault("metadata-1", DiskFault(write_delay_ms=500))
    mount = cluster.mount()
    for name in ("storage-1", "metadata-1"):
        write_until_reported(cluster, mount.path, "disk_slow", name)
    assert list_down_nodes(cluster) == []


def test_hung_disk_of_an_idle_node_is_reported(
    cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    mount = cluster.mount()
    (mount / "file").write_text("content")
    _, name = max(
        (len(list(node.data_directory.glob("containers/*"))), node.name)
        for node in cluster.list_nodes("storage")
    )
    mount.unmount()
    cluster.kill_nodes(*cluster.list_node_names("metadata"))
    # Only the periodic check hangs. Compaction and the index checkpoint use the disk for 40 s more.
    disk_faults.set_fault(name, DiskFault(hangs_header_reads=True))
    try:
        wait_until(lambda: "disk_hung" in list_problem_codes(cluster), "status reports disk_hung")
    finally:
        disk_faults.clear_fault(name)


def test_node_rebuilds_an_index_that_lacks_its_manifest(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_text("content")
    cluster.kill_nodes("storage-0")
    manifest_paths = list(cluster.get_node("storage-0").data_directory.glob("index/MANIFEST-*"))
    assert manifest_paths
    for path in manifest_paths:
        path.unlink()
    cluster.start_nodes("storage-0")
    cluster.run("status", "--wait", "--timeout", 60)
    cluster.run("fsck")


@pytest.mark.parametrize("damage", ["digit", "separator"])
def test_damaged_epoch_of_a_metadata_server_does_not_halt_the_map(
    cluster: Cluster, damage: str
) -> None:
    path = cluster.get_node("metadata-0").data_directory / "epoch"
    wait_until(path.exists, "the server has stored its epoch")
    cluster.kill_nodes("metadata-0")
    content = path.read_text()
    if damage == "digit":
        path.write_text("9" + content)
    else:  # About 2% of the checksums have only decimal digits.
        path.write_text(content[:-9].replace(" ", "0") + "60053794\n")
    cluster.start_nodes("metadata-0")
    cluster.wait_until_healthy()


def test_node_stops_and_is_repaired_after_its_containers_are_deleted(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_text("content")
    node = next(
        node
        for node in cluster.list_nodes("storage")
        if any(b"content" in path.read_bytes() for path in node.data_directory.glob("containers/*"))
    )
    for path in node.data_directory.glob("containers/*"):
        path.unlink()
    wait_until(lambda: not cluster.get_node(node.name).pid, "the node has exited", timeout_s=60)
    cluster.start_nodes(node.name)
    cluster.wait_until_healthy()
    cluster.run("fsck")
    assert (cluster.mount() / "file").read_text() == "content"
