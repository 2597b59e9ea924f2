"""This program recovers the clusters that crashed_cluster.py has stored with each release."""

import fcntl
import json
import os
import tarfile
from pathlib import Path

import pytest

from crashed_cluster import LARGE_ENTRY_COUNT, OPEN_PATHS, generate_content
from epochfs import Client
from harness import Cluster, wait_until
from stored_cluster import ARCHIVE_DIRECTORY, CONSUMER_NAME, describe_tree, install_stored_state
from upgrades.test_stored_formats import RELEASES


@pytest.mark.parametrize(
    ("release", "should_raise_level"),
    [*((release, False) for release in [*RELEASES, "11556a4"]), ("0.2.0", True)],
)
def test_crashed_cluster_opens_whole(
    unstarted_cluster: Cluster, tmp_path: Path, release: str, should_raise_level: bool
) -> None:
    cluster = unstarted_cluster
    with tarfile.open(ARCHIVE_DIRECTORY / f"{release}-crashed.tar.xz") as archive:
        archive.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    install_stored_state(tmp_path, cluster)
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(f"directory_split_entries = {LARGE_ENTRY_COUNT}\n{config}")
    cluster.start_all()
    if should_raise_level:
        assert "Evicted the clients" in cluster.run("cluster", "upgrade").stdout

    with Client(cluster.config_path) as client:
        assert sorted(client.scandir("/source")) == ["open"]
        assert sorted(client.scandir("/target")) == ["open", "renamed"]
        with client.open("/target/renamed") as renamed_file:
            assert renamed_file.read() == "/source/renamed"
        for path in OPEN_PATHS:
            with client.open_raw(path, os.O_RDWR) as file:
                assert file.readall() == generate_content(path)
                file.set_lock(fcntl.F_WRLCK)
        expected_sizes = {client.stat(path).inode: client.stat(path).size for path in OPEN_PATHS}

        def change_and_check_split() -> bool:
            client.symlink("target", "/large/temporary")
            is_split = bool(cluster.run_json("info", "large")["split_count"])
            client.unlink("/large/temporary")
            return is_split

        wait_until(change_and_check_split, "the large directory is split")
        assert describe_tree(client, "/large") == expected["tree"]

    records = cluster.read_feed(CONSUMER_NAME)
    records_by_id = {(record["shard"], record["record"]): record for record in records}
    assert len(expected["feed"]) > LARGE_ENTRY_COUNT
    for record in expected["feed"]:
        assert record.items() <= records_by_id[record["shard"], record["record"]].items()
    assert [record["type"] for record in records].count("rename") == 1
    writes = [record["attributes"] for record in records if record["type"] == "write"]
    assert expected_sizes.items() <= {int(row["inode"]): row["size"] for row in writes}.items()
    cluster.wait_until_healthy()
    cluster.run("fsck")
