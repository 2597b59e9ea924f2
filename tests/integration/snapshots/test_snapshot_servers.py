"""Snapshots in the feed, the status and fsck, and after a rollback of the shards."""

from pathlib import Path

from epochfs import Client
from cluster_map.test_cluster_identity import (
    MINIMAL_CLUSTER_OPTIONS,
    roll_back_storage,
    write_files,
)
from feed.test_feed_index import assert_index_matches
from harness import Cluster, wait_until

CONTENT = b"x" * 100_000


def test_feed_status_and_fsck_show_a_snapshot(cluster: Cluster, tmp_path: Path) -> None:
    root = cluster.mount().path
    cluster.run("feed", "register", "reader")
    (root / "removed").write_bytes(CONTENT)
    assert_index_matches(cluster, root, tmp_path / "index.db", "indexer")
    cluster.run("snapshot", "create", 'näme "1"')
    (root / "removed").unlink()
    (root / "added").write_bytes(CONTENT)

    def is_content_retained() -> bool:
        return bool(cluster.get_status()["snapshots"]["retained_bytes"] == len(CONTENT))

    wait_until(is_content_retained, "the status shows the retained bytes")
    assert "Snapshots: 1 " in cluster.run("status").stdout
    assert cluster.run_json("fsck")["retained_segment_count"] == 1
    cluster.run("snapshot", "delete", 'näme "1"')
    assert_index_matches(cluster, root, tmp_path / "index.db", "indexer")

    records = cluster.read_feed("reader", "--paths", "--type", "snapshot")
    shard_count = len(cluster.get_status()["shards"])
    assert sorted((record["event"], record["shard"]) for record in records) == [
        ("complete", 0),
        *(("cut", shard) for shard in range(shard_count)),
        ("deleted", 0),
    ]
    assert {record["snapshot"] for record in records} == {'näme "1"'}


def test_status_shows_no_wrong_total_after_a_failover(cluster: Cluster) -> None:
    root = cluster.mount().path
    (root / "removed").write_bytes(CONTENT)
    cluster.run("snapshot", "create", "daily")
    (root / "removed").unlink()
    wait_until(
        lambda: int(cluster.run_json("snapshot", "list")[0]["retained_bytes"]) == len(CONTENT),
        "the snapshot retains the file",
    )
    cluster.restart_nodes(*cluster.list_node_names("metadata"))

    def check_total() -> bool:
        totals = cluster.get_status()["snapshots"]
        assert totals is None or totals["retained_bytes"] == len(CONTENT)
        return totals is not None

    wait_until(check_total, "the status has the total")


def test_earlier_snapshot_survives_a_rollback(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    write_files(cluster, "first")
    cluster.run("snapshot", "create", "earlier")
    with roll_back_storage(cluster):
        write_files(cluster, "lost")
        cluster.run("snapshot", "create", "lost")
        lost_id = cluster.run_json("snapshot", "list")[-1]["id"]
    write_files(cluster, "last")
    cluster.run("snapshot", "create", "later")

    earlier, later = cluster.run_json("snapshot", "list")
    assert (earlier["state"], later["state"]) == ("complete", "complete")
    assert later["id"] > lost_id
    with Client(cluster.config_path) as client:
        for name, prefix in (("earlier", "first"), ("later", "last")):
            with client.open(f"/.snapshots/{name}/0") as file:
                assert file.read() == f"{prefix}-00"
