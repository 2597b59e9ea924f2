"""A storage node refuses a lowered `quota` that leaves no reserve for the journals."""

from epochfs import Client
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, wait_until
from storage.test_space_reclamation import MIB, read_file, try_write_file


def restart_with_quota(cluster: Cluster, previous_mib: int, quota_mib: int) -> bool:
    """Change the quota of storage-0. Return whether the node has joined the cluster with it."""
    cluster.run("cluster", "stop", cluster.directory, "storage-0")
    head, name, tail = cluster.config_path.read_text().partition('name = "storage-0"')
    tail = tail.replace(f'quota = "{previous_mib}MiB"', f'quota = "{quota_mib}MiB"', 1)
    cluster.config_path.write_text(head + name + tail)
    log_path = cluster.log_directory / "storage-0.log"
    start_count = log_path.read_text().count("started as node_id")

    def has_joined() -> bool:
        return log_path.read_text().count("started as node_id") > start_count

    cluster.run("cluster", "start", cluster.directory, "storage-0", check=False)
    wait_until(
        lambda: cluster.get_node("storage-0").pid is None or has_joined(),
        "the node has exited or joined",
    )
    return has_joined()


def test_quota_can_be_lowered_only_while_the_reserves_fit(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS, "--storage-quota", "128MiB")
    with Client(cluster.config_path) as client:
        for index in range(45):
            assert try_write_file(client, f"/file-{index}", bytes(MIB))

    assert not restart_with_quota(cluster, previous_mib=128, quota_mib=48)
    log = (cluster.log_directory / "storage-0.log").read_text()
    assert f"lowered quota_bytes={48 * MIB}" in log and f"previous quota_bytes={128 * MIB}" in log

    # The usage exceeds the part for file data of this quota, so the node starts full.
    assert restart_with_quota(cluster, previous_mib=48, quota_mib=68)
    cluster.run("status", "--wait")
    with Client(cluster.config_path) as client:
        assert read_file(client, "/file-0") == bytes(MIB)
        client.unlink("/file-1")
