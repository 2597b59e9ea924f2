"""Open limits of the change feed. See journal/bugs/feed-open-limits.md."""

import time

import pytest

from epochfs import Client
from feed.test_stopped_consumers import SpaceFiller
from harness import Cluster
from harness.waiting import DEFAULT_TIMEOUT_S


@pytest.mark.xfail(reason="a backlog that fills the feed pool gives ENOSPC", raises=AssertionError)
def test_stopped_consumer_blocks_no_rename(cluster: Cluster) -> None:
    cluster.run("feed", "register", "stopped")
    cluster.run("pool", "set-quota", "feed", "64KiB")
    with Client(cluster.config_path) as client:
        filler = SpaceFiller(client, "/directory")
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        while time.monotonic() < deadline:
            assert filler.try_rename()
