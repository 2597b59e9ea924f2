"""The first count of a quota's tree runs beside recorded calls and random faults."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.faults import get_active_node
from checker.scenario import check_promises, enable_audit_trace
from faults.test_promises import inject_random_fault
from harness import Cluster, wait_until
from harness.quota import assert_usage_matches_walk
from metadata.test_directory_split import split_small_directories

pytestmark = pytest.mark.long_scenario

FAULT_ROUND_COUNT = 2


@pytest.mark.parametrize("seed", range(2))
def test_quota_count_under_random_faults(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    cluster, generator = unstarted_cluster, random.Random(seed)
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all()
    split_small_directories(cluster)

    with check_promises(cluster) as scenario, ThreadPoolExecutor(1) as executor:
        scenario.evicted_clients.add(0)
        names = [get_active_node(cluster, "metadata")]
        command = executor.submit(cluster.run, "quota", "set", "/", "--bytes", "1TiB")
        wait_until(lambda: command.done() or cluster.run_json("quota", "list"), "the count starts")
        for _ in range(FAULT_ROUND_COUNT):
            print(f"is_counting={not command.done()}")
            role = generator.choice(["map", "storage", "storage"])
            names.append(generator.choice(cluster.list_node_names(role)))
            inject_random_fault(cluster, scenario, generator, names)
            names = [generator.choice(cluster.list_node_names("metadata"))]
        command.result()
    assert_usage_matches_walk(cluster, cluster.mount().path)
