"""Open limits of quotas. See journal/unlink-beside-a-dead-client.md."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from stored_cluster import start_from_archive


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


@pytest.mark.xfail(reason="an inode records one quota", raises=AssertionError, strict=True)
def test_file_that_an_earlier_release_linked_counts_in_both_quotas(
    unstarted_cluster: Cluster, tmp_path: Path
) -> None:
    """stored_quota_links.py describes the files. See journal/quota-audit.md."""
    cluster = unstarted_cluster
    start_from_archive(cluster, "7726553-quota-links", tmp_path)
    wait_until(
        lambda: any("outside_link" in quota for quota in cluster.run_json("quota", "list")),
        "the audit has finished",
    )
    file_counts = {row["path"]: row["used_files"] for row in cluster.run_json("quota", "list")}
    assert file_counts == {"/first": 1, "/second": 2}
