"""Open limits of a node's outage beside a full node, and of the memory budget. See
enospc-during-a-rolling-restart.md and memory-beyond-the-budget.md in journal/."""

import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from epochfs import Client
from harness import Cluster
from test_bounded_memory import get_peak_resident_mib, set_memory_budget
from test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from test_space_reclamation import MIB, try_write_file
from test_write_without_a_group import start_with_one_small_node


@pytest.mark.xfail(reason="the flag protects the reserves", raises=AssertionError, strict=False)
def test_outage_beside_a_full_node_fails_no_creation(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    start_with_one_small_node(cluster)

    def create_links() -> None:
        for index in range(2000):  # Their targets exceed the space of the small node.
            client.symlink(os.urandom(2000).hex(), f"/{index}")

    with Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        cluster.kill_nodes("storage-1")
        creation = executor.submit(create_links)
        wait([creation], timeout=20)
        cluster.start_nodes("storage-1")
        assert creation.exception() is None


@pytest.mark.xfail(reason="the budget excludes the program", raises=AssertionError, strict=False)
def test_resident_memory_stays_within_the_budget(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    budget_mib = 32
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    set_memory_budget(cluster, budget_mib)
    with Client(cluster.config_path) as client:
        for index in range(24):
            try_write_file(client, f"/{index}", bytes(MIB))
    assert get_peak_resident_mib(cluster.get_node("storage-0").pid) <= budget_mib
