"""Load far above a cluster's capacity costs time, but causes no error and needs bounded memory."""

import pytest

from harness import Cluster
from metadata.test_bounded_memory import get_peak_resident_mib, set_memory_budget

MEMORY_BUDGET_MIB = 32


@pytest.fixture
def cluster(cluster: Cluster) -> Cluster:
    set_memory_budget(cluster, MEMORY_BUDGET_MIB)
    return cluster


def test_burst_of_large_writes_does_not_accumulate_in_storage_nodes(cluster: Cluster) -> None:
    pids = [node.pid for node in cluster.list_nodes("storage")]
    with open(f"/proc/{pids[0]}/maps") as maps:
        if "libmimalloc" not in maps.read():
            pytest.skip("a sanitizer's allocator retains freed memory")
    initial_mib = max(map(get_peak_resident_mib, pids))
    cluster.run(
        *("bench", "--case", "streams", "--clients", "100", "--private-connections"),
        *("--concurrency", "100", "--size", "4MiB", "--max-bytes", "400MiB"),
    )
    # The allocator rounds sizes up and retains some freed memory.
    assert max(map(get_peak_resident_mib, pids)) - initial_mib < 2 * MEMORY_BUDGET_MIB


def test_step_in_load_drains_without_errors(cluster: Cluster) -> None:
    report = cluster.run_json("bench", "--clients", "50", "--rate", "40000", "--seconds", "0.2")
    assert (report["error_count"], report["verify_failure_count"]) == (0, 0)
    assert report["file_count"] == 8000


@pytest.mark.xfail(reason="the budget excludes the program", raises=AssertionError)
def test_resident_memory_stays_within_the_budget(cluster: Cluster) -> None:
    cluster.run("bench", "--case", "streams", "--max-bytes", "64MiB")
    for node in cluster.list_nodes("storage"):
        assert get_peak_resident_mib(node.pid) <= MEMORY_BUDGET_MIB
