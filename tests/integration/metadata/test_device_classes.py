"""Metadata that exceeds the SSD nodes. See journal/bugs/full-ssd-nodes.md."""

import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.faults import has_problem
from epochfs import Client
from harness import Cluster, wait_until

SSD_NODE_COUNT = 5
LINK_COUNT = 12_000  # Their targets exceed the capacity of the SSD nodes.


@pytest.mark.long_scenario
def test_returning_ssd_node_leaves_space_for_checkpoints(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 8, "--storage-quota", "16MiB")
    cluster.stop_all()
    tables = cluster.config_path.read_text().split("[[node]]")
    for index, table in enumerate(tables):
        if match := re.search(r'name = "storage-(\d)"', table):
            is_ssd = int(match[1]) < SSD_NODE_COUNT
            settings = 'quota = "16MiB"\ndevice_class = "ssd"' if is_ssd else 'quota = "8GiB"'
            tables[index] = re.sub(r'quota = ".*"', settings, table)
    cluster.config_path.write_text("[[node]]".join(tables))
    cluster.start_all()
    cluster.run("node", "drain", "storage-0")
    with Client(cluster.config_path) as client, ThreadPoolExecutor(16) as executor:
        targets = (os.urandom(2000).hex() for _ in range(LINK_COUNT))
        list(executor.map(client.symlink, targets, (f"/{index}" for index in range(LINK_COUNT))))
    cluster.run("node", "add", "storage-0")
    with pytest.raises(TimeoutError):
        wait_until(
            lambda: has_problem(cluster, "checkpoint_failed"), "a checkpoint fails", timeout_s=30
        )
    cluster.restart_nodes("metadata-0")  # The next checkpoint uploads the whole shard.
    with Client(cluster.config_path) as client, ThreadPoolExecutor(16) as executor:
        client.mkdir("/before")
        list(executor.map(client.unlink, (f"/{index}" for index in range(LINK_COUNT))))
        client.mkdir("/after")
        assert sorted(client.listdir("/")) == ["after", "before"]
    assert not has_problem(cluster, "checkpoint_failed")
