"""Open limits of outages and of the memory budget. See enospc-during-a-rolling-restart.md,
snapshot-of-a-running-node.md and memory-beyond-the-budget.md in journal/."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from epochfs import Client
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster
from harness.waiting import DEFAULT_TIMEOUT_S
from metadata.test_bounded_memory import get_peak_resident_mib, set_memory_budget
from storage.test_lost_records import NODE_NAMES, becomes_redundant
from storage.test_space_reclamation import MIB, try_write_file
from storage.test_write_without_a_group import start_with_one_small_node


@pytest.mark.xfail(reason="the flag protects the reserves", raises=AssertionError)
def test_outage_beside_a_full_node_fails_no_creation(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    start_with_one_small_node(cluster)

    def create_links() -> None:
        for index in range(2000):  # Their targets exceed the space of the small node.
            client.symlink(os.urandom(2000).hex(), f"/{index}")

    with Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        cluster.kill_nodes("storage-1")
        creation = executor.submit(create_links)
        wait([creation], timeout=DEFAULT_TIMEOUT_S)
        cluster.start_nodes("storage-1")
        assert creation.exception() is None


@pytest.mark.xfail(reason="the budget excludes the program", raises=AssertionError)
def test_resident_memory_stays_within_the_budget(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    budget_mib = 32
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    set_memory_budget(cluster, budget_mib)
    with Client(cluster.config_path) as client:
        for index in range(24):
            try_write_file(client, f"/{index}", bytes(MIB))
    assert get_peak_resident_mib(cluster.get_node("storage-0").pid) <= budget_mib


# Not strict: the map may record a mark after the snapshots, or the catch-up may time out.
@pytest.mark.xfail(reason="the map has no newer mark yet", raises=AssertionError, strict=False)
def test_recent_snapshots_fail_the_disk_check(unstarted_cluster: Cluster, tmp_path: Path) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    directories = {name: cluster.get_node(name).data_directory for name in NODE_NAMES}
    cluster.pause_nodes(*NODE_NAMES)
    for name, directory in directories.items():
        shutil.copytree(directory, tmp_path / name, ignore=shutil.ignore_patterns("*.tmp"))
    cluster.resume_nodes(*NODE_NAMES)
    with Client(cluster.config_path) as client:
        client.mkdir("/lost")
    cluster.kill_nodes("metadata-0", *NODE_NAMES)
    cluster.erase_nodes(*NODE_NAMES)
    for name, directory in directories.items():
        shutil.copytree(tmp_path / name, directory)
    cluster.start_nodes("metadata-0", *NODE_NAMES)
    assert not becomes_redundant(cluster)
