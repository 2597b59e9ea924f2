"""Open waits of quotas. Each test asserts the correct behavior."""

import os
import subprocess

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from epochfs import Client
from feed.test_stopped_consumers import has_space_for
from harness import Cluster


# Not strict: a new map leader may briefly clear the pool's full flag.
@pytest.mark.xfail(
    reason="the shard only logs the ENOSPC", raises=subprocess.TimeoutExpired, strict=False
)
def test_quota_set_ends_on_a_full_feed_pool(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.run("feed", "register", "stopped")
    cluster.run("pool", "set-quota", "feed", "64KiB")
    with Client(cluster.config_path) as client:
        client.mkdir("/directory")
        while has_space_for(lambda: client.setxattr("/directory", "user.a", os.urandom(32 << 10))):
            pass
    cluster.spawn("quota", "set", "/directory", "--bytes", "1GiB").wait(timeout=5)
