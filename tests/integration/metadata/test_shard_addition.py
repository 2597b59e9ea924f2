"""`epochfs shard add` and `cluster add-metadata` with running clients and consumers."""

import pytest

from checker.faults import get_active_node
from checker.scenario import check_promises, enable_audit_trace
from epochfs import Client, Feed
from feed.test_feed_index import assert_index_matches
from harness import Cluster, wait_until

ROLE_BY_STEP = {
    "requested": "map",
    "map_committed": "map",
    "activated": "metadata",
    "cursors_fetched": "metadata",
    "cursors_stored": "metadata",
}


def test_four_to_eight_servers_under_load(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = unstarted_cluster
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all()
    database_path = cluster.directory / "index.sqlite"
    cluster.run("feed", "index", "stopped", "--database", f"{database_path}2", "--until-current")
    indexer = cluster.spawn("feed", "index", "running", "--database", database_path)
    with check_promises(cluster) as scenario:
        for _ in range(4):
            cluster.run("cluster", "add-metadata", cluster.directory)
            scenario.recorder.feed.start_readers()
        for index in range(32):
            (scenario.mounts[0] / f"new-{index}").mkdir()
            (scenario.mounts[1] / f"new-{index}" / "file").write_text("content")
    assert len({shard["server"] for shard in cluster.get_status()["shards"]}) == 8
    indexer.kill()
    indexer.wait()
    assert {record["shard"] for record in cluster.read_feed("stopped")} == set(range(8))
    root = scenario.mounts[0].path
    assert_index_matches(cluster, root, database_path, "running")
    assert_index_matches(cluster, root, database_path.with_suffix(".sqlite2"), "stopped")


def test_reader_and_saved_cursors_cover_a_shard_added_to_full_pools(cluster: Cluster) -> None:
    with Feed(cluster.config_path) as feed, Client(cluster.config_path) as client:
        feed.register_consumer("indexer")
        reader = feed.open_reader("indexer")
        saved_cursors = reader.cursors
        with client.open("/file", "wb") as file:
            file.write(b"content")
        cluster.run("pool", "set-quota", "data", 1)
        wait_until(cluster.is_data_pool_full, "the data pool is full")
        assert cluster.run("shard", "add", "--count", 2).stdout == "The cluster has 6 shards\n"
        for index in range(6):
            client.mkdir(f"/new-{index}")
        expected_cursors = feed.get_last_records()
        assert feed.shard_count == len(expected_cursors) == 6 and all(expected_cursors)
        for current_reader in (reader, feed.open_reader("indexer", saved_cursors)):
            while current_reader.cursors != expected_cursors:
                current_reader.read_batch()
    result = cluster.run("shard", "add", "--count", 1000, check=False)
    assert result.returncode != 0 and "the limit is 16" in result.stderr
    cluster.stop_all()
    cluster.start_all()
    assert len(cluster.get_status()["shards"]) == 6
    cluster.run("fsck")


@pytest.mark.long_scenario
@pytest.mark.parametrize("step", ROLE_BY_STEP)
def test_crash_during_addition_with_a_lagging_consumer(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch, step: str
) -> None:
    cluster, role = unstarted_cluster, ROLE_BY_STEP[step]
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all(environment={"EPOCHFS_CRASH_POINT": f"shard_addition.{step}"})
    name = get_active_node(cluster, role)
    for other_name in set(cluster.list_node_names(role)) - {name}:
        cluster.restart_nodes(other_name)
        cluster.wait_until_healthy()
    wait_until(
        lambda: len({shard["server"] for shard in cluster.get_status()["shards"]}) == 4,
        "each metadata server has one shard",
    )
    with check_promises(cluster) as scenario:
        scenario.recorder.feed.pause_readers()
        cluster.run("shard", "add", "--count", 4)
        assert cluster.get_node(name).pid is None
        scenario.recorder.wait_for_progress(operation_count=200)
        cluster.start_nodes(name)
    assert len(cluster.get_status()["shards"]) == 8
