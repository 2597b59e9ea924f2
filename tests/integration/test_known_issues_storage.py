"""Open limits of storage after three faults in one group. See journal/damaged-last-commit.md and
journal/negative-answers.md. Each test has to hit a short interval, so none is strict."""

import os
import signal
import threading
import time
from contextlib import suppress

import pytest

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


@pytest.mark.xfail(reason="damage to the last commit looks like a torn write", strict=False)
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


@pytest.mark.xfail(reason="only the lost replicas knew of the write", strict=False)
def test_fsck_reports_the_lost_last_write_of_an_open_file(cluster: Cluster) -> None:
    mount = cluster.mount()
    descriptor = os.open(mount / "file", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, CONTENT)
    mount.kill()
    with suppress(OSError):
        os.close(descriptor)
    cluster.kill_nodes(*NODE_NAMES)
    cluster.erase_nodes(*NODE_NAMES)
    cluster.start_nodes(*NODE_NAMES)
    wait_until(
        lambda: cluster.run("node", "accept-loss", "storage-0", check=False).returncode == 0,
        "the loss is accepted",
    )
    assert becomes_redundant(cluster)
    assert (cluster.mount() / "file").read_bytes() == CONTENT or cluster.run(
        "fsck", check=False
    ).returncode != 0


@pytest.mark.xfail(reason="an erased member cannot prove a record unacknowledged", strict=False)
def test_damaged_unacknowledged_record_leaves_no_group_degraded(cluster: Cluster) -> None:
    mount = cluster.mount()
    descriptor = os.open(mount / "file", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"acknowledged")
    cluster.pause_nodes(*NODE_NAMES[1:])

    def write_record() -> None:
        with suppress(OSError):
            os.write(descriptor, CONTENT)
        with suppress(OSError):
            os.close(descriptor)

    writer = threading.Thread(target=write_record)
    writer.start()
    time.sleep(2.5)  # A marker follows the record after 1 s.
    mount.kill()
    writer.join()
    cluster.kill_nodes(*NODE_NAMES)
    damage_record(cluster, "storage-0")
    cluster.erase_nodes("storage-1")
    cluster.start_nodes(*NODE_NAMES)
    assert becomes_redundant(cluster)
