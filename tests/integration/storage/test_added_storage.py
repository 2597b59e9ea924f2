"""Added storage nodes give space to a full cluster."""

import os

import epochfs
from harness import Cluster, wait_until
from storage.test_space_reclamation import MIB, try_write_file


def test_two_added_nodes_give_space_to_three_full_ones(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    with epochfs.Client(cluster.config_path) as client:

        def write_file(size: int) -> bool:
            return try_write_file(client, f"/{os.urandom(8).hex()}", bytes(size))

        while write_file(MIB):
            pass
        for _ in range(2):
            cluster.run("cluster", "add-storage", cluster.directory)
        wait_until(lambda: write_file(8 * MIB), "the added space is writable", timeout_s=90)
