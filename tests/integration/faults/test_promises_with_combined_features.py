"""Splits, new shards, a quota, mappings and the indexer together, under random faults."""

import os
import random

import pytest

from checker.mapping_checks import check_counter_accesses
from checker.mapping_workload import record_counter_accesses
from checker.scenario import MOUNT_COUNT, check_promises, enable_audit_trace
from faults.test_promises import inject_random_fault
from feed.test_feed_index import assert_index_matches, query_rows
from harness import Cluster
from harness.kernel import requires_shared_mappings
from harness.quota import assert_usage_matches_walk
from metadata.test_directory_split import split_small_directories

pytestmark = [pytest.mark.long_scenario, requires_shared_mappings]

SEED_COUNT = int(os.environ.get("EPOCHFS_SEED_COUNT", 3))
FAULT_ROUND_COUNT = 8


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_combined_features_under_random_faults(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    cluster, generator = unstarted_cluster, random.Random(seed)
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all()
    split_small_directories(cluster)
    cluster.run("quota", "set", "/", "--bytes", "1TiB")  # A concurrent rename could give EXDEV.
    database_path = cluster.directory / "index.sqlite"
    indexer = cluster.spawn("feed", "index", "indexer", "--database", database_path)
    mapped_paths = [cluster.mount() / "counters" for _ in range(MOUNT_COUNT)]
    with (
        check_promises(cluster) as scenario,
        record_counter_accesses(mapped_paths, cluster.log_directory / "counters.jsonl") as accesses,
    ):
        scenario.evicted_clients.add(0)
        for round_index in range(FAULT_ROUND_COUNT):
            roles = ("metadata", generator.choice(["map", "storage", "storage"]))
            names = [generator.choice(cluster.list_node_names(role)) for role in roles]
            if round_index % 3 == 1:
                cluster.run("shard", "add", "--count", 1)
                scenario.recorder.feed.start_readers()
            inject_random_fault(cluster, scenario, generator, names)
    print(f"counter_access_count={len(accesses)}")
    assert any(access.is_store for access in accesses)
    assert list(check_counter_accesses(accesses)) == []
    assert indexer.poll() is None
    indexer.kill()
    indexer.wait()
    root = cluster.mount().path
    assert_index_matches(cluster, root, database_path, "indexer")
    assert query_rows(database_path, "SELECT count(*) FROM partitions") != [(0,)]
    assert_usage_matches_walk(cluster, root)
