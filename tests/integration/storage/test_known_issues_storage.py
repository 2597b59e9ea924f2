"""Open limits of storage. See negative-answers.md and damaged-last-commit.md in journal/."""

import os
import tarfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest

from epochfs import Client
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, wait_until
from metadata.test_accepted_metadata_loss import lose_disks_and_accept
from storage.test_damage_before_restart import CONTENTS, find_containers, write_zeros
from storage.test_lost_records import (
    CONTENT,
    NODE_NAMES,
    becomes_redundant,
    damage_record,
    write_and_crash,
)
from storage.test_space_reclamation import MIB, try_write_file
from stored_cluster import ARCHIVE_DIRECTORY, install_stored_state


# Not strict: the node may release the container or write its index before the kill.
@pytest.mark.xfail(reason="only its header names a record", raises=AssertionError, strict=False)
def test_damaged_deleted_record_passes_the_disk_check(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster

    def get_data_bytes() -> int:
        return int(cluster.get_status()["pools"][0]["used_bytes"])

    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    content = CONTENTS["storage-0"]
    with Client(cluster.config_path) as client:
        assert try_write_file(client, "/file", content)
        wait_until(lambda: get_data_bytes() >= len(content), "the record is counted")
        client.unlink("/file")
    wait_until(lambda: get_data_bytes() == 0, "the record is deleted")
    cluster.kill_nodes("storage-0")
    for path in find_containers(cluster, "storage-0"):
        write_zeros(path, path.read_bytes().index(content) - 16, 16)
    cluster.start_nodes("storage-0")
    cluster.run("status", "--wait")
    assert "outdated or damaged" not in (cluster.log_directory / "storage-0.log").read_text()


@pytest.mark.xfail(reason="a group cannot be split", raises=TimeoutError)
def test_two_added_nodes_give_space_to_a_single_full_group(
    unstarted_cluster: Cluster, tmp_path: Path
) -> None:
    """The archive is from archive_cluster, after files of 1 MiB of zeros had filled the nodes."""
    cluster = unstarted_cluster
    with tarfile.open(ARCHIVE_DIRECTORY / "7726553-full.tar.xz") as archive:
        archive.extractall(tmp_path)
    install_stored_state(tmp_path, cluster)
    cluster.start_nodes(*(node.name for node in cluster.list_nodes() if node.pid is None))
    for _ in range(2):
        cluster.run("cluster", "add-storage", cluster.directory)
    with Client(cluster.config_path) as client:
        wait_until(
            lambda: try_write_file(client, "/new", bytes(8 * MIB)),
            "the added space is writable",
            timeout_s=60,
        )


# Not strict: without the marker, which a loaded machine delays, the damage counts as a torn write.
@pytest.mark.xfail(
    reason="an erased member cannot prove a record unacknowledged",
    raises=AssertionError,
    strict=False,
)
def test_damaged_unacknowledged_record_leaves_no_group_degraded(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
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
    has_recovered = becomes_redundant(cluster)
    cluster.kill_nodes("storage-0")  # The operator's remedy must work in either case.
    cluster.erase_nodes("storage-0")
    cluster.start_nodes("storage-0")
    cluster.wait_until_healthy()
    assert has_recovered


# Not strict: a marker may follow the record before the crash, or the catch-up may time out.
@pytest.mark.xfail(reason="it looks like a torn write", raises=AssertionError, strict=False)
def test_loss_of_the_last_commit_and_its_mark_is_reported(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    marks_path = cluster.get_node("storage-0").data_directory / "commit-marks"
    old_marks = marks_path.read_bytes()
    write_and_crash(cluster)
    damage_record(cluster, "storage-0")
    marks_path.write_bytes(old_marks)
    cluster.erase_nodes(*NODE_NAMES[1:])
    cluster.start_nodes(*NODE_NAMES)
    assert not becomes_redundant(cluster)


@pytest.mark.xfail(reason="a local replica has no log", raises=AssertionError)
def test_fsck_lists_a_metadata_change_lost_with_its_journal(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with Client(cluster.config_path) as client:
        client.mkdir("/last-directory")
    cluster.kill_nodes("metadata-0", *NODE_NAMES)
    lose_disks_and_accept(cluster, list(NODE_NAMES))
    with Client(cluster.config_path) as client:
        is_kept = "last-directory" in client.listdir("/")
    assert is_kept or "last-directory" in cluster.run("fsck", check=False).stdout
