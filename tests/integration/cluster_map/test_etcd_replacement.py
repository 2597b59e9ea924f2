"""etcd after most of its disks are lost, and after members move to other addresses."""

import base64
import json
import re
import tomllib
from pathlib import Path

import pytest

from epochfs import Client
from commands.test_cluster import assert_quota_and_file_are_kept, read_etcd_member_ids
from commands.test_operations import wait_for_problem
from harness import Cluster, create_etcd_tls_context, fetch_url, wait_until
from stored_cluster import call_etcd, kill_all_but_etcd


def wait_for_raft_term(cluster: Cluster, *names: str) -> int:
    """Wait until each member serves a linearizable read, and return the highest Raft term."""
    context = create_etcd_tls_context(cluster.key_directory)
    terms: list[int] = []
    for name in names:
        url = f"https://{cluster.get_node(name).address}/v3/kv/range"

        def read_term() -> bool:
            try:
                response = fetch_url(url, b'{"key": "AA=="}', context)
            except OSError:
                return False
            terms.append(int(json.loads(response)["header"]["raft_term"]))
            return True

        wait_until(read_term, f"{name} serves a read", timeout_s=120)
    return max(terms)


def store_quota_and_file(cluster: Cluster) -> None:
    # `cluster up` returns once three members run, so the other two may have no log yet.
    wait_for_raft_term(cluster, *cluster.list_node_names("etcd"))
    cluster.run("pool", "set-quota", "data", "1GiB")
    with Client(cluster.config_path) as client, client.open("file", "w") as file:
        file.write("content")


def wait_for_halt(cluster: Cluster) -> None:
    wait_until(
        lambda: "etcd_state_lost" in cluster.run("status", "--json", check=False).stdout,
        "the map service has halted",
        timeout_s=120,
    )


def list_etcd_keys(cluster: Cluster, member_name: str) -> list[str]:
    url = f"https://{cluster.get_node(member_name).address}/v3/kv/range"
    request = b'{"key": "AA==", "range_end": "AA==", "keys_only": true}'
    response = fetch_url(url, request, create_etcd_tls_context(cluster.key_directory))
    return [entry["key"] for entry in json.loads(response)["kvs"]]


def assert_two_members_can_fail(cluster: Cluster, *names: str) -> None:
    def has_five_members() -> bool:
        return set(read_etcd_member_ids(cluster, "etcd-2")) == set(cluster.list_node_names("etcd"))

    cluster.run("status", "--wait")
    wait_until(has_five_members, "etcd has the configured members")
    cluster.kill_nodes(*names)
    cluster.restart_nodes(*cluster.list_node_names("map"))
    cluster.run("cluster", "wait", cluster.directory)
    assert_quota_and_file_are_kept(cluster)


def change_ports(cluster: Cluster, *names: str) -> None:
    tables = cluster.config_path.read_text().split("[[node]]")
    for index, table in enumerate(tables):
        if any(f'name = "{name}"' in table for name in names):
            tables[index] = re.sub(r'(?<=:)\d+(?=")', lambda port: str(int(port[0]) + 999), table)
    cluster.config_path.write_text("[[node]]".join(tables))


def test_restore_after_three_members_lose_their_disks(cluster: Cluster) -> None:
    store_quota_and_file(cluster)
    names = cluster.list_node_names("etcd")
    cluster.kill_nodes(*names)
    cluster.erase_nodes(*names[:3])
    cluster.start_nodes(*names)
    wait_for_halt(cluster)
    cluster.run("map", "restore")
    cluster.stop_all()
    cluster.start_all()
    assert_two_members_can_fail(cluster, "etcd-3", "etcd-4")


def test_restore_ends_a_storage_node_that_is_not_restarted(cluster: Cluster) -> None:
    store_quota_and_file(cluster)
    names = cluster.list_node_names("etcd")
    cluster.kill_nodes(*names)
    cluster.erase_nodes(*names)
    cluster.start_nodes(*names)
    wait_for_halt(cluster)
    cluster.run("map", "restore")
    wait_until(lambda: cluster.get_node("storage-0").pid is None, "storage-0 has exited", 30)
    wait_for_problem(cluster, "node_down")


def test_no_new_etcd_cluster_forms_while_an_earlier_log_may_exist(cluster: Cluster) -> None:
    """The earlier logs are longer, so they would replace a restored map at the next cold start."""
    store_quota_and_file(cluster)
    names = cluster.list_node_names("etcd")
    cluster.kill_nodes(*names)
    cluster.erase_nodes(*names[:3])
    cluster.start_nodes(*names[:3])
    assert cluster.run("status", "--wait", "--timeout", 20, check=False).returncode == 1
    assert not any((node.data_directory / "member").exists() for node in cluster.list_nodes()[:3])


def test_old_disks_return_after_a_new_etcd_cluster_has_formed(cluster: Cluster) -> None:
    """Three members start on empty directories, because their disks are not mounted."""
    store_quota_and_file(cluster)
    nodes = cluster.list_nodes("etcd")[:3]
    cluster.stop_all()
    for node in nodes:
        node.data_directory.rename(f"{node.data_directory}.unmounted")
    cluster.start_nodes(*cluster.list_node_names())
    wait_for_halt(cluster)
    cluster.stop_all()
    cluster.erase_nodes(*(node.name for node in nodes))
    for node in nodes:
        Path(f"{node.data_directory}.unmounted").rename(node.data_directory)
    cluster.start_all()
    assert_two_members_can_fail(cluster, "etcd-0", "etcd-1")
    wait_until(
        lambda: list_etcd_keys(cluster, "etcd-2") == list_etcd_keys(cluster, "etcd-4"),
        "the members have the same keys",
    )


def test_members_move_to_other_addresses(cluster: Cluster) -> None:
    store_quota_and_file(cluster)
    moved_nodes = cluster.list_nodes("etcd")[3:]
    cluster.stop_all()
    cluster.erase_nodes(*(node.name for node in moved_nodes))
    change_ports(cluster, *(node.name for node in moved_nodes))
    cluster.start_all()
    assert_two_members_can_fail(cluster, "etcd-0", "etcd-1")


def wait_for_configured_peer_urls(cluster: Cluster) -> None:
    nodes = tomllib.loads(cluster.config_path.read_text())["node"]
    expected_urls = {
        node["name"]: [f"https://{node['peer_address']}"]
        for node in nodes
        if node["role"] == "etcd"
    }

    def get_peer_urls() -> dict[str, list[str]]:
        url = f"https://{cluster.get_node('etcd-2').address}/v3/cluster/member/list"
        try:
            response = fetch_url(url, b"{}", create_etcd_tls_context(cluster.key_directory))
        except OSError:  # etcd-2 may still be joining.
            return {}
        return {row.get("name"): row["peerURLs"] for row in json.loads(response)["members"]}

    wait_until(lambda: get_peer_urls() == expected_urls, "etcd has the new peer URLs")


@pytest.mark.parametrize("second_name", ["etcd-1", "etcd-4"])
def test_members_move_with_their_data(cluster: Cluster, second_name: str) -> None:
    store_quota_and_file(cluster)
    cluster.stop_all()
    change_ports(cluster, "etcd-0", second_name)
    cluster.start_all()
    wait_for_configured_peer_urls(cluster)
    assert_two_members_can_fail(cluster, "etcd-3", "etcd-4")


@pytest.mark.xfail(reason="a new peer URL needs a quorum", raises=AssertionError)
def test_all_members_move_with_their_data(cluster: Cluster) -> None:
    cluster.stop_all()
    change_ports(cluster, *cluster.list_node_names("etcd"))
    result = cluster.run("cluster", "up", cluster.directory, "--timeout", 25, check=False)
    assert result.returncode == 0


@pytest.mark.parametrize("first_index", [0, 2])
def test_members_exchange_their_addresses(cluster: Cluster, first_index: int) -> None:
    """Only three members start with their data, so one of the two may rejoin under a new id."""
    store_quota_and_file(cluster)
    cluster.stop_all()
    text = cluster.config_path.read_text()
    first, second = tomllib.loads(text)["node"][first_index:][:2]
    for key in ("address", "peer_address"):
        parts = text.split(first[key])
        text = second[key].join(part.replace(second[key], first[key]) for part in parts)
    cluster.config_path.write_text(text)
    cluster.start_all()
    wait_for_configured_peer_urls(cluster)
    assert_two_members_can_fail(cluster, "etcd-3", "etcd-4")


def test_dead_member_is_replaced_under_another_name(cluster: Cluster) -> None:
    store_quota_and_file(cluster)
    cluster.kill_nodes("etcd-4")
    cluster.config_path.write_text(cluster.config_path.read_text().replace("etcd-4", "etcd-5"))
    change_ports(cluster, "etcd-5")
    cluster.start_nodes("etcd-5")
    cluster.restart_nodes(*cluster.list_node_names("map"))
    assert_two_members_can_fail(cluster, "etcd-0", "etcd-1")


def test_status_reports_a_dead_member_that_the_configuration_lacks(cluster: Cluster) -> None:
    cluster.kill_nodes("etcd-4")
    tables = cluster.config_path.read_text().split("[[node]]")
    cluster.config_path.write_text("[[node]]".join(text for text in tables if "etcd-4" not in text))
    cluster.restart_nodes(*cluster.list_node_names("map"))
    assert "counts for the quorum" in wait_for_problem(cluster, "etcd_member_down")["message"]
    cluster.restart_nodes("etcd-0")
    cluster.run("status", "--wait")
    assert "etcd-4" not in read_etcd_member_ids(cluster, "etcd-2")


@pytest.mark.parametrize("damage", ["value", "checksum_tag", "missing_key", "old_revision"])
def test_damage_on_every_member_is_refused_and_restored(cluster: Cluster, damage: str) -> None:
    """A snapshot copies one member's damaged database to the others."""
    request = {"key": base64.b64encode(b"epochfs/state/manifest/0").decode()}
    old_value = call_etcd(cluster, "range", request)["kvs"][0]["value"]
    store_quota_and_file(cluster)
    kill_all_but_etcd(cluster)
    if damage == "missing_key":
        call_etcd(cluster, "deleterange", request)
    elif damage == "old_revision":  # etcd returns it if the latest revision has a damaged key.
        call_etcd(cluster, "put", request | {"value": old_value})
    else:
        value = bytearray(base64.b64decode(call_etcd(cluster, "range", request)["kvs"][0]["value"]))
        value[len(value) // 2 if damage == "value" else -12] ^= 1
        call_etcd(cluster, "put", request | {"value": base64.b64encode(value).decode()})
    cluster.run("cluster", "start", cluster.directory, "map-0", check=False)
    log_path = cluster.log_directory / "map-0.log"
    wait_until(lambda: "fails its checksum" in log_path.read_text(), "map-0 refuses", timeout_s=30)
    cluster.stop_all()
    cluster.erase_nodes(*cluster.list_node_names("etcd"))
    cluster.start_nodes(*cluster.list_node_names())
    wait_for_halt(cluster)
    cluster.run("map", "restore")
    cluster.stop_all()
    cluster.start_all()
    assert_quota_and_file_are_kept(cluster)
