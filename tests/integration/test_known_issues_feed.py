"""Open limits of the change feed. See journal/feed-open-limits.md."""

import time

import pytest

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
