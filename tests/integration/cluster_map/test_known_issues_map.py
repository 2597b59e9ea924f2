"""Open issues of the map service."""

import shutil
from contextlib import suppress

import pytest

from checker.faults import has_problem
from cluster_map.test_cluster_identity import (
    MINIMAL_CLUSTER_OPTIONS,
    erase_etcd,
    is_disk_accepted,
    start_after_a_clone,
    start_until_halted,
    start_with_disk,
)
from cluster_map.test_etcd_replacement import change_ports
from cluster_map.test_restore_of_outdated_state import lose_etcd_with_an_outdated_copy
from harness import Cluster, wait_until
from security.test_keys import create_admin_key_for_server, get_key_states
from stored_cluster import CLUSTER_OPTIONS, ETCD_KEY_RANGE, call_etcd


@pytest.mark.xfail(reason="it needs `map restore`", raises=AssertionError)
def test_map_service_recovers_from_a_rollback_of_etcd(unstarted_cluster: Cluster) -> None:
    """Two old etcd disks and a late member have this effect, after a wait of 60 s."""
    cluster = unstarted_cluster
    cluster.start_all(*CLUSTER_OPTIONS)
    old_entries = call_etcd(cluster, "range", ETCD_KEY_RANGE)["kvs"]
    cluster.run("pool", "set-quota", "data", "1GiB")
    erase_etcd(cluster)
    for entry in old_entries:
        call_etcd(cluster, "put", {"key": entry["key"], "value": entry["value"]})
    start_until_halted(cluster)
    with suppress(TimeoutError):
        wait_until(lambda: not has_problem(cluster, "etcd_state_lost"), "it recovers", timeout_s=15)
    assert not has_problem(cluster, "etcd_state_lost")


# Not strict: on a loaded machine, the command can also fail by a timeout.
@pytest.mark.xfail(reason="no server can tell it", raises=AssertionError, strict=False)
def test_isolated_server_refuses_a_revoked_key(cluster: Cluster) -> None:
    config_path = create_admin_key_for_server(cluster, "host", "storage-1")
    command = ("client", "list", "--config", config_path)
    cluster.run(*command)
    cluster.pause_nodes("storage-1")
    wait_until(lambda: has_problem(cluster, "node_down"), "storage-1 is down")
    cluster.spawn("key", "revoke", "host")
    wait_until(lambda: get_key_states(cluster)["host"] == "revoked", "the key is revoked")
    cluster.kill_nodes(*(name for name in cluster.list_node_names() if name != "storage-1"))
    cluster.resume_nodes("storage-1")
    assert cluster.run(*command, check=False).returncode != 0


@pytest.mark.xfail(reason="nodes know only the old addresses", raises=pytest.fail.Exception)
def test_nodes_find_map_servers_that_have_all_moved(cluster: Cluster) -> None:
    names = cluster.list_node_names("map")
    cluster.kill_nodes(*names)
    change_ports(cluster, *names)
    cluster.start_nodes(*names)
    with pytest.raises(TimeoutError):
        wait_until(lambda: has_problem(cluster, "node_down"), "a node is down")


@pytest.mark.xfail(reason="no running server knows the nodes", raises=pytest.fail.Exception)
def test_restore_refuses_a_copy_that_omits_unknown_nodes(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    command = ("map", "restore", "--config", lose_etcd_with_an_outdated_copy(cluster))
    wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "storage-0 has reported its state")
    with pytest.raises(TimeoutError):
        wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "it is restored")


@pytest.mark.xfail(reason="both copies have one start id", raises=AssertionError)
def test_disk_of_a_clone_of_running_machines_is_refused(unstarted_cluster: Cluster) -> None:
    """Such a clone continues the node's start, so it has the same file `identity`."""
    cluster = unstarted_cluster
    clone_directory = start_after_a_clone(cluster)
    identity_path = cluster.get_node("storage-0").data_directory / "identity"
    shutil.copy(identity_path, clone_directory / "storage-0")
    shutil.rmtree(clone_directory / "storage-0/map-backup")  # It would have the same term too.
    assert not is_disk_accepted(cluster, clone_directory)


@pytest.mark.xfail(reason="it looks like a rollback of etcd", raises=pytest.fail.Exception)
def test_disk_of_a_clone_causes_no_halt_before_the_first_start(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.stop_all()
    node_directory = cluster.directory / "nodes"
    base_directory = shutil.copytree(node_directory, cluster.directory / "base-nodes")
    for _ in range(2):  # The disk records the epoch of the second start.
        cluster.start_all()
        for size in range(1, 21):
            cluster.run("pool", "set-quota", "data", f"{size}GiB")
        cluster.stop_all()
    clone_directory = node_directory.rename(cluster.directory / "clone-nodes")
    base_directory.rename(node_directory)
    cluster.start_nodes(*(name for name in cluster.list_node_names() if name != "storage-0"))
    wait_until(lambda: has_problem(cluster, "node_down"), "storage-0 is down")
    start_with_disk(cluster, "storage-0", clone_directory)
    with pytest.raises(TimeoutError):
        wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "it halts")
