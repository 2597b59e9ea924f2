"""A bad block on every disk of a group loses no record that another disk still has."""

import os
import time
from collections.abc import Sequence

import pytest

from epochfs import Client
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, wait_until
from metadata.test_accepted_metadata_loss import accept_losses
from storage.test_damage_before_restart import write_zeros
from storage.test_lost_records import NODE_NAMES
from storage.test_space_reclamation import read_file

BLOCK_SIZE = 4096
RECORDS = [f"record {index:03}".encode().ljust(9000, b".") for index in range(20)]


def damage_records(cluster: Cluster, name: str, indexes: list[int], block_index: int = 0) -> None:
    """Zero one block of each of the given records. Block 0 has the record's header."""
    for path in cluster.get_node(name).data_directory.glob("containers/*"):
        data = path.read_bytes()
        for index in indexes:
            # The first block of a container also has the container's header.
            if (offset := data.find(RECORDS[index][:16])) >= BLOCK_SIZE:
                write_zeros(path, (offset // BLOCK_SIZE + block_index) * BLOCK_SIZE, BLOCK_SIZE)


def append_records(cluster: Cluster) -> None:
    with Client(cluster.config_path) as client:
        with client.open_raw("/file", os.O_CREAT | os.O_WRONLY) as file:
            for record in RECORDS:
                file.append(record)


def damage_record_headers(cluster: Cluster, record_indexes: list[list[int]]) -> None:
    """Kill every server, and zero the first block of the given records on each storage node."""
    cluster.kill_nodes("metadata-0", *NODE_NAMES)
    for name, indexes in zip(NODE_NAMES, record_indexes):
        damage_records(cluster, name, indexes)


def start_storage_nodes(cluster: Cluster, names: Sequence[str] = NODE_NAMES) -> None:
    log_paths = [cluster.log_directory / f"{name}.log" for name in names]

    def count_starts() -> list[int]:
        return [path.read_text().count("started as node_id") for path in log_paths]

    previous_counts = count_starts()
    cluster.start_nodes(*names)
    wait_until(
        lambda: all(new > old for new, old in zip(count_starts(), previous_counts)),
        "the nodes have started",
    )


@pytest.mark.parametrize(
    ("record_indexes", "should_restart_again"),
    [([[2], [5], [8]], False), ([[2, 8, 14], [5, 8, 17], [2, 5, 11]], True)],
)
def test_file_keeps_the_records_after_gaps(
    unstarted_cluster: Cluster, record_indexes: list[list[int]], should_restart_again: bool
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    append_records(cluster)
    damage_record_headers(cluster, record_indexes)
    start_storage_nodes(cluster)
    if should_restart_again:  # The second start does not replay the damaged containers.
        time.sleep(1)
        cluster.kill_nodes(*NODE_NAMES)
        start_storage_nodes(cluster)
    cluster.start_nodes("metadata-0")
    accept_losses(cluster, NODE_NAMES)
    with Client(cluster.config_path) as client:
        assert read_file(client, "/file") == b"".join(RECORDS)


def test_journal_keeps_the_records_after_gaps(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with Client(cluster.config_path) as client:
        client.mkdir("/directory")
        for index, record in enumerate(RECORDS):
            client.setxattr("/directory", f"user.{index}", record)
    damage_record_headers(cluster, [[2], [5], [8]])
    start_storage_nodes(cluster)
    cluster.start_nodes("metadata-0")
    accept_losses(cluster, NODE_NAMES)
    with Client(cluster.config_path) as client:
        for index, record in enumerate(RECORDS):
            assert client.getxattr("/directory", f"user.{index}") == record


def test_record_after_gaps_repairs_a_trusted_member(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    append_records(cluster)
    trusted_name, *other_names = NODE_NAMES
    cluster.restart_nodes(trusted_name)  # Empties its cache.
    cluster.wait_until_healthy()
    cluster.kill_nodes(*other_names)
    damage_records(cluster, trusted_name, [10], block_index=1)
    for name, index in zip(other_names, [2, 5]):
        damage_records(cluster, name, [index])
    start_storage_nodes(cluster, other_names)
    cluster.wait_until_healthy()
    with Client(cluster.config_path) as client:
        assert read_file(client, "/file") == b"".join(RECORDS)


@pytest.mark.xfail(reason="a segment cannot have a gap", raises=OSError)
def test_file_keeps_the_records_after_one_that_no_disk_has(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    append_records(cluster)
    damage_record_headers(cluster, [[5], [5], [5]])
    start_storage_nodes(cluster)
    cluster.start_nodes("metadata-0")
    accept_losses(cluster, NODE_NAMES)
    record_size = len(RECORDS[0])
    with Client(cluster.config_path) as client, client.open_raw("/file", os.O_RDONLY) as file:
        assert file.pread(record_size, 10 * record_size) == RECORDS[10]
