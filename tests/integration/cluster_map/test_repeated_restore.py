"""A cluster that is restored twice from one snapshot, so that no state records the first time."""

import os
import re
import shutil

from epochfs import Client
from cluster_map.test_cluster_identity import erase_etcd, start_until_halted
from commands.test_operations import count_checkpoints
from harness import Cluster, wait_until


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


def test_two_restores_from_the_same_mirrors_issue_different_epochs(
    unstarted_cluster: Cluster,
) -> None:
    """No mirror has the result of a restore until a storage node has joined."""
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 3)
    erase_etcd(cluster)
    storage_directories = [node.data_directory for node in cluster.list_nodes("storage")]
    for directory in storage_directories:
        shutil.copytree(directory, cluster.directory / directory.name)
    epochs = []
    for _ in range(2):
        start_until_halted(cluster)
        epochs.append(int(re.findall(r"\d+", cluster.run("map", "restore").stdout)[0]))
        cluster.stop_all()
        shutil.rmtree(cluster.directory / "nodes")
        for directory in storage_directories:
            shutil.copytree(cluster.directory / directory.name, directory)
    assert abs(epochs[1] - epochs[0]) > 100  # Exceeds the epochs of the time in between.


def test_restores_from_an_older_and_then_a_newer_backup_keep_the_names(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 3, "--storage-quota", "64MiB")
    names: list[str] = []

    def create_directory() -> None:
        with Client(cluster.config_path) as client:
            assert sorted(client.listdir("/")) == names
            names.append(f"directory{len(names)}")
            client.mkdir(names[-1])

    def write_checkpoint() -> None:
        """It makes the replica durable."""
        checkpoint_count = count_checkpoints(cluster)
        with Client(cluster.config_path) as client:
            for _ in range(250):
                client.setxattr("/", "user.name", os.urandom(60_000))
        wait_until(lambda: count_checkpoints(cluster) > checkpoint_count, "a checkpoint exists")

    create_directory()
    cluster.run("map", "backup", cluster.directory / "older")
    for _ in range(2):
        cluster.restart_nodes("metadata-0")
        create_directory()
    for size in range(10, 40):  # The newer backup gets more commits than the first restore.
        cluster.run("pool", "set-quota", "data", f"{size}GiB")
    cluster.run("map", "backup", cluster.directory / "newer")
    for backup_name in ("older", "newer"):
        create_directory()
        write_checkpoint()
        erase_etcd(cluster)
        for mirror_directory in list(cluster.directory.glob("nodes/**/map-backup")):
            shutil.rmtree(mirror_directory)
        cluster.start_nodes(*cluster.list_node_names("map"))
        cluster.run("map", "restore", cluster.directory / backup_name, "--force")
        cluster.start_all()
    create_directory()
