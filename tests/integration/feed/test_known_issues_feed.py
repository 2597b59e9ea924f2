"""Open limits of the change feed. See journal/bugs/feed-open-limits.md."""

import time

import pytest

from epochfs import Client
from feed.test_stopped_consumers import SpaceFiller
from harness import Cluster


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
