"""Open issues of the map service."""

from contextlib import suppress

import pytest

from checker.faults import has_problem
from harness import Cluster, wait_until
from stored_cluster import CLUSTER_OPTIONS, ETCD_KEY_RANGE, call_etcd
from test_cluster_identity import erase_etcd, start_until_halted
from test_etcd_replacement import change_ports
from test_keys import create_admin_key_for_server, get_key_states


@pytest.mark.xfail(reason="it needs `map restore`", raises=AssertionError, strict=True)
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


@pytest.mark.xfail(reason="nodes know only the old addresses", raises=AssertionError, strict=False)
def test_nodes_find_map_servers_that_have_all_moved(cluster: Cluster) -> None:
    names = cluster.list_node_names("map")
    cluster.kill_nodes(*names)
    change_ports(cluster, *names)
    cluster.start_nodes(*names)
    with suppress(TimeoutError):
        wait_until(lambda: has_problem(cluster, "node_down"), "a node is down", timeout_s=120)
    assert not has_problem(cluster, "node_down")
