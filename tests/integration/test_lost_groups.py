"""Recovery after all members of a replica group are declared lost."""

import re

from epochfs import Client
from harness import Cluster, wait_until
from test_operations import wait_for_problem
from test_replica_placement import list_up_nodes, write_records


def test_status_names_the_commands_that_recover_lost_groups(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3)
    write_records(cluster, [bytes(1_000_000)])
    lost_names = cluster.list_node_names("storage")
    for _ in lost_names:
        cluster.run("cluster", "add-storage", cluster.directory)
    cluster.run("status", "--wait")
    cluster.kill_nodes(*lost_names)
    wait_until(lambda: set(lost_names).isdisjoint(list_up_nodes(cluster)), "the nodes are down")
    for name in lost_names:
        assert "is down" in cluster.run("node", "accept-loss", name, check=False).stderr
        cluster.run("node", "lost", name)

    resolution = str(wait_for_problem(cluster, "groups_unavailable")["resolution"])
    advised_names = re.findall(r"accept-loss ([\w-]+)", resolution)
    assert advised_names, resolution
    for name in advised_names:
        cluster.run("node", "accept-loss", name)
    cluster.run("status", "--wait")
    for name in lost_names:
        cluster.run("node", "remove", name)

    with Client(cluster.config_path) as client:
        with client.open("/new", "wb") as file:
            file.write(b"content")
        with client.open("/new", "rb") as file:
            assert file.read() == b"content"
    result = cluster.run("fsck", check=False)
    assert result.returncode == 1 and "has only 0 of 1000000 bytes" in result.stdout
