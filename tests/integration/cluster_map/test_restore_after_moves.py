"""A forced restore from a backup that predates the moves of groups."""

from cluster_map.test_cluster_identity import check_files, write_files
from harness import Cluster, wait_until
from security.test_keys_after_forced_restore import restore_without_mirrors


def move_groups(cluster: Cluster, source_names: list[str], target_names: list[str]) -> None:
    def are_sources_empty() -> bool:
        nodes = cluster.get_status()["nodes"]
        return not any(node["used_bytes"] for node in nodes if node["name"] in source_names)

    for name in target_names:
        cluster.run("node", "add", name)
    for name in source_names:
        cluster.run("node", "drain", name)
    wait_until(are_sources_empty, f"{source_names} have deleted their replicas")


def test_forced_restore_recovers_the_replicas_of_a_moved_group(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 6)
    names = cluster.list_node_names("storage")
    move_groups(cluster, names[3:], names[:3])
    write_files(cluster)
    cluster.run("map", "backup", cluster.directory / "map.backup")
    move_groups(cluster, names[:3], names[3:])
    restore_without_mirrors(cluster)
    cluster.start_nodes(*names, "metadata-0")
    check_files(cluster)
