"""Storage nodes that were down while their cluster was created again with the same keys."""

import pytest

from checker.faults import has_problem
from cluster_map.test_cluster_identity import check_files, fill_and_stop, write_files
from harness import Cluster, wait_until


@pytest.mark.parametrize("late_node_count", [2, 3])
def test_only_three_late_nodes_halt_the_map_service(
    unstarted_cluster: Cluster, late_node_count: int
) -> None:
    def count_waiting_nodes() -> int:
        log_paths = [cluster.log_directory / f"{name}.log" for name in late_names]
        return sum("waiting for a restore" in path.read_text() for path in log_paths)

    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 6)
    fill_and_stop(cluster)
    late_names = cluster.list_node_names("storage")[-late_node_count:]
    other_names = [name for name in cluster.list_node_names() if name not in late_names]
    cluster.erase_nodes(*other_names)
    cluster.start_nodes(*other_names)
    write_files(cluster)
    cluster.start_nodes(*late_names)
    wait_until(lambda: count_waiting_nodes() == late_node_count, "the late nodes wait")
    if late_node_count == 3:
        wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")
    else:
        assert not any(has_problem(cluster, "etcd_state_lost") for _ in range(10))
        check_files(cluster)
