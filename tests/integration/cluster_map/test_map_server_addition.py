"""Running nodes and clients use a map server that their configuration lacks."""

import shutil

from epochfs import Client
from harness import Cluster, wait_until


def test_added_map_server_leads_nodes_with_the_old_configuration(cluster: Cluster) -> None:
    old_config_path = shutil.copy(cluster.config_path, cluster.directory / "old.toml")
    old_names = cluster.list_node_names("map")
    host = cluster.get_node("map-0").address.partition(":")[0]
    with cluster.config_path.open("a") as config:
        config.write(
            f'\n[[node]]\nname = "map-new"\nrole = "map"\naddress = "{host}:21000"\n'
            'data_directory = "nodes/map-new"\n'
        )
    cluster.start_nodes("map-new")
    cluster.kill_nodes(*old_names)
    wait_until(lambda: str(cluster.get_status()["map_leader"]) == "map-new", "map-new leads")
    cluster.start_nodes(*old_names)
    with Client(old_config_path) as client, client.open("/file", "w") as file:
        file.write("content")
    # The command succeeds only once every server has the new leader's epoch.
    cluster.run("key", "revoke", "shared-consumer", "--config", old_config_path)
    cluster.run("status", "--wait")
