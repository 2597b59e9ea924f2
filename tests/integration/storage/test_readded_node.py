"""A removed storage node joins again with its old disk."""

from harness import Cluster, wait_until


def test_removed_node_starts_after_a_crash_during_its_start(cluster: Cluster) -> None:
    def is_stopped() -> bool:
        return not next(node for node in cluster.list_nodes() if node.name == name).pid

    cluster.run("cluster", "add-storage", cluster.directory)
    name = cluster.list_node_names("storage")[-1]
    cluster.run("node", "drain", name)
    cluster.run("cluster", "stop", cluster.directory, name)
    cluster.run("node", "remove", name)
    environment = {"EPOCHFS_CRASH_POINT": "storage.start_committed"}
    cluster.run("cluster", "start", cluster.directory, name, environment=environment, check=False)
    wait_until(is_stopped, "the node has crashed")
    cluster.start_all()
    cluster.run("status", "--wait")
    assert not is_stopped()
