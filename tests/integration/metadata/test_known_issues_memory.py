"""An open bug of a metadata server's memory. The test asserts the correct behavior."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from epochfs import Client
from harness import Cluster
from metadata.test_bounded_memory import get_peak_resident_mib, set_memory_budget

BUDGET_MIB = 16


# Not strict: the calls may not overlap.
@pytest.mark.xfail(reason="each scan pins the values", raises=AssertionError, strict=False)
def test_concurrent_listings_of_xattrs_take_bounded_memory(unstarted_cluster: Cluster) -> None:
    def create_file(path: str) -> None:
        client.open_raw(path, os.O_WRONLY | os.O_CREAT).close()
        for index in range(64):
            client.setxattr(path, f"user.{index}", bytes(65_000))

    cluster, paths = unstarted_cluster, [f"/{index}" for index in range(32)]
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with Client(cluster.config_path) as client, ThreadPoolExecutor(8) as executor:
        list(executor.map(create_file, paths))
    set_memory_budget(cluster, BUDGET_MIB)
    pid = cluster.get_node("metadata-0").pid
    with Client(cluster.config_path) as client, ThreadPoolExecutor(len(paths)) as executor:
        for path in paths:
            client.listxattr(path)
        sequential_peak_mib = get_peak_resident_mib(pid)
        list(executor.map(client.listxattr, 3 * paths))
    assert get_peak_resident_mib(pid) <= sequential_peak_mib + 2 * BUDGET_MIB
