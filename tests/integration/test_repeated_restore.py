"""A cluster that is restored twice from one snapshot, so that no state records the first time."""

import shutil

from epochfs import Client
from harness import Cluster
from test_cluster_identity import erase_etcd


def test_two_forced_restores_from_one_backup_issue_different_ids(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 3)
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    erase_etcd(cluster)
    cluster.stop_all()
    node_directory = cluster.directory / "nodes"
    snapshot_directory = node_directory.rename(cluster.directory / "snapshot")

    def restore_and_allocate_ids() -> tuple[int, int]:
        ignore = shutil.ignore_patterns("map-backup")
        shutil.copytree(snapshot_directory, node_directory, ignore=ignore)
        cluster.start_nodes(*cluster.list_node_names("etcd"), *cluster.list_node_names("map"))
        cluster.run("map", "restore", backup_path, "--force")
        cluster.start_all()
        with Client(cluster.config_path) as client:
            client.mkdir("/directory")
            inode = client.scandir("/")["directory"].inode
            instance_id = client.get_instance_id()
        cluster.stop_all()
        shutil.rmtree(node_directory)
        return inode, instance_id

    first_inode, first_instance_id = restore_and_allocate_ids()
    second_inode, second_instance_id = restore_and_allocate_ids()
    assert first_inode != second_inode
    assert abs(second_instance_id - first_instance_id) > 1000  # Exceeds the ids of one run.
