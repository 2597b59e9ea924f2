"""A storage node without any container still checks its disk."""

from harness import Cluster, DiskFault, DiskFaultInjector, wait_until
from storage.test_disk_health import list_problem_codes


def test_hung_disk_of_an_empty_node_is_reported(
    unstarted_cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(
        "--metadata-servers", 2, "--storage-nodes", 20, environment=disk_faults.environment
    )
    cluster.kill_nodes(*cluster.list_node_names("metadata"))
    _, name = min(
        (len(list(node.data_directory.glob("containers/*"))), node.name)
        for node in cluster.list_nodes("storage")
    )
    disk_faults.set_fault(name, DiskFault(is_hung=True))
    try:
        wait_until(lambda: "disk_hung" in list_problem_codes(cluster), "status reports disk_hung")
    finally:
        disk_faults.clear_fault(name)
