"""A loss of acknowledged records after three faults in one group is reported."""

import os
import signal
from contextlib import suppress

import pytest

from checker.faults import has_problem
from harness import Cluster, wait_until

CONTENT = b"a record that occurs once on each node"
NODE_NAMES = ["storage-0", "storage-1", "storage-2"]


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    unstarted_cluster.start_all("--metadata-servers", 1, "--storage-nodes", len(NODE_NAMES))
    return unstarted_cluster


def damage_record(cluster: Cluster, node_name: str) -> None:
    for path in cluster.get_node(node_name).data_directory.glob("containers/*"):
        if (offset := path.read_bytes().find(CONTENT)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(b"?")


def becomes_redundant(cluster: Cluster) -> bool:
    return cluster.run("status", "--wait", "--timeout", 15, check=False).returncode == 0


def test_status_reports_the_loss_of_a_record_in_the_last_commit(cluster: Cluster) -> None:
    mount = cluster.mount()
    pid = cluster.get_node("storage-0").pid
    assert pid is not None
    (mount / "file").write_bytes(CONTENT)
    os.kill(pid, signal.SIGKILL)
    mount.kill()
    cluster.kill_nodes(*NODE_NAMES[1:])
    damage_record(cluster, "storage-0")
    cluster.erase_nodes(*NODE_NAMES[1:])
    cluster.start_nodes(*NODE_NAMES)
    assert not becomes_redundant(cluster)


def write_and_crash(cluster: Cluster) -> int:
    """Kill the writer of an open file and all storage nodes. Return the file's inode number."""
    mount = cluster.mount()
    descriptor = os.open(mount / "file", os.O_CREAT | os.O_WRONLY)
    inode_number = os.fstat(descriptor).st_ino
    os.write(descriptor, CONTENT)
    mount.kill()
    with suppress(OSError):
        os.close(descriptor)
    cluster.kill_nodes(*NODE_NAMES)
    return inode_number


def test_zeroed_sectors_at_the_end_of_a_container_fail_the_disk_check(cluster: Cluster) -> None:
    write_and_crash(cluster)
    for path in cluster.get_node("storage-0").data_directory.glob("containers/*"):
        data = path.read_bytes()
        if (offset := data.find(CONTENT)) >= 0:
            path.write_bytes(data[: offset - offset % 512].ljust(len(data), b"\0"))
    cluster.erase_nodes(*NODE_NAMES[1:])
    cluster.start_nodes(*NODE_NAMES)
    assert not becomes_redundant(cluster)
    assert has_problem(cluster, "groups_unavailable")


def test_fsck_reports_the_lost_last_write_of_an_open_file(cluster: Cluster) -> None:
    inode_number = write_and_crash(cluster)
    cluster.erase_nodes(*NODE_NAMES)
    cluster.start_nodes(*NODE_NAMES)
    wait_until(
        lambda: cluster.run("node", "accept-loss", "storage-0", check=False).returncode == 0,
        "the loss is accepted",
    )
    cluster.run("status", "--wait")
    assert f"inode={inode_number}: " in cluster.run("fsck", check=False).stdout
    path = cluster.mount() / "file"
    path.stat()  # Waits for the recovery of the stream.
    result = cluster.run("fsck", check=False)
    assert result.returncode != 0 and f"inode={inode_number}: " in result.stdout

    cluster.run("fsck", "--accept-loss", "/file")
    cluster.run("fsck")
