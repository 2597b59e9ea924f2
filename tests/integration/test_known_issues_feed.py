"""Open limits of the change feed. See journal/feed-open-limits.md."""

import os
import subprocess
import time
from pathlib import Path

import pytest

from checker.faults import get_active_node
from epochfs import Client
from harness import Cluster
from test_feed_consumers import add_records, run_acknowledge
from test_stopped_consumers import SpaceFiller


@pytest.mark.xfail(
    reason="a restart and another process with the key look alike",
    raises=AssertionError,
    strict=True,
)
def test_ended_process_keeps_its_records_from_another_with_its_key(cluster: Cluster) -> None:
    cluster.run("feed", "register", "script")
    records = add_records(cluster, "script")
    run_acknowledge(cluster, "script", 1)
    run_acknowledge(cluster, "script", 5)  # Another service with the same name and key.
    assert cluster.read_feed("script") == records[1:]


# Not strict: a loaded machine may not reach the quota within the time limit.
@pytest.mark.xfail(reason="a backlog that fills the feed pool gives ENOSPC", strict=False)
def test_stopped_consumer_blocks_no_rename(cluster: Cluster) -> None:
    cluster.run("feed", "register", "stopped")
    cluster.run("pool", "set-quota", "feed", "64KiB")
    with Client(cluster.config_path) as client:
        filler = SpaceFiller(client, "/directory")
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            assert filler.try_rename()


# Not strict: the writer's client may learn the fast clock from a reply first.
@pytest.mark.xfail(reason="the servers' clocks order a change and a rename above it", strict=False)
def test_change_after_a_rename_has_the_new_path(unstarted_cluster: Cluster, tmp_path: Path) -> None:
    cluster = unstarted_cluster
    library_path, source_path = tmp_path / "clock_skew.so", Path(__file__).with_name("clock_skew.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    environment = {"LD_PRELOAD": str(library_path), "CLOCK_SKEW_DIRECTORY": str(tmp_path)}
    cluster.start_all(environment=environment)
    with Client(cluster.config_path) as renamer, Client(cluster.config_path) as writer:
        renamer.mkdir("/old")
        files = []
        for index in range(8):  # Top-level directories are spread over the shards.
            renamer.mkdir(f"/{index}")
            files.append(writer.open_raw(f"/{index}/file", os.O_WRONLY | os.O_CREAT))
            renamer.rename(f"/{index}", f"/old/{index}")
        cluster.run("feed", "register", "skewed")
        (tmp_path / str(cluster.get_node(get_active_node(cluster, "metadata")).pid)).touch()
        renamer.rename("/old", "/new")
        for file in files:
            file.truncate(1)
    paths = [row["path"] for row in cluster.read_feed("skewed", "--paths", "--type", "setattr")]
    assert sorted(paths) == [f"/new/{index}/file" for index in range(8)]
