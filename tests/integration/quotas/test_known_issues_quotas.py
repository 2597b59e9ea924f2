"""Open limits of quotas. See journal/bugs/unlink-beside-a-dead-client.md."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster


@pytest.mark.xfail(reason="a client opens a cached file without a request", raises=OSError)
@pytest.mark.parametrize("fill_cache, name", [(os.stat, "old"), (os.listdir, ".")])
def test_file_that_a_dead_client_cached_frees_quota_in_a_map_outage(
    cluster: Cluster, fill_cache: Callable[[Path], object], name: str
) -> None:
    mount, dead_mount, data = cluster.mount(), cluster.mount(), bytes(600_000)
    (mount / "old").write_bytes(data)
    cluster.run("quota", "set", "/", "--bytes", "1MiB")
    fill_cache(dead_mount / name)
    cluster.kill_nodes(*cluster.list_node_names("map"))
    dead_mount.kill()
    (mount / "old").unlink()
    (mount / "new").write_bytes(data)
