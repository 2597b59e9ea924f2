"""The life cycle of a cluster's processes."""

import json
import random
import shutil
from pathlib import Path

import pytest

from epochfs import Client
from harness import Cluster, create_etcd_tls_context, fetch_url, wait_until


def read_etcd_member_ids(cluster: Cluster, queried_name: str) -> dict[str, str]:
    url = f"https://{cluster.get_node(queried_name).address}/v3/cluster/member/list"
    response = fetch_url(url, b"{}", create_etcd_tls_context(cluster.key_directory))
    return {member.get("name"): member["ID"] for member in json.loads(response)["members"]}


def assert_quota_and_file_are_kept(cluster: Cluster) -> None:
    quotas = {pool["name"]: pool["quota_bytes"] for pool in cluster.get_status()["pools"]}
    assert quotas["data"] == 2**30
    assert (cluster.mount() / "file").read_text() == "content"


def test_default_cluster_runs_one_process_per_node(shared_cluster: Cluster) -> None:
    nodes = shared_cluster.list_nodes()
    expected_roles = ["etcd"] * 5 + ["map"] * 3 + ["metadata"] * 4 + ["storage"] * 6
    assert [node.role for node in nodes] == expected_roles
    for node in nodes:
        assert f"--name={node.name}\0" in Path(f"/proc/{node.pid}/cmdline").read_text()
        assert node.data_directory.is_dir()
        assert node.address.startswith("127.") and int(node.address.split(":")[1]) < 32768
        if node.role != "etcd":
            assert "epochfs_" in fetch_url(f"http://{node.metrics_address}/metrics")


def test_repeated_start_leaves_running_nodes_unchanged(shared_cluster: Cluster) -> None:
    nodes = shared_cluster.list_nodes()
    shared_cluster.start_all("--storage-nodes", 6, "--storage-quota", "4g")
    shared_cluster.start_nodes("storage-0")
    resized = shared_cluster.run(
        "cluster", "up", shared_cluster.directory, "--storage-nodes", 7, check=False
    )
    assert "the existing cluster" in resized.stderr
    duplicate = shared_cluster.run("serve", "storage", "--name", "storage-0", check=False)
    assert "another process is using" in duplicate.stderr
    assert shared_cluster.list_nodes() == nodes


def test_down_stops_paused_nodes_and_up_keeps_the_data(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_text("content")
    mount.unmount()
    cluster.kill_nodes("storage-1")
    assert cluster.get_node("storage-1").pid is None
    cluster.pause_nodes("etcd-0", "map-0", "metadata-0", "storage-0")
    cluster.stop_all()
    assert {node.pid for node in cluster.list_nodes()} == {None}
    cluster.start_all()
    assert (cluster.mount() / "file").read_text() == "content"


def test_etcd_member_with_an_old_disk_rejoins_under_a_new_id(cluster: Cluster) -> None:
    directory = cluster.get_node("etcd-0").data_directory
    old_copy = directory.with_name("old-copy")
    cluster.stop_all()
    shutil.copytree(directory, old_copy, ignore=shutil.ignore_patterns("*.tmp"))
    cluster.start_all()
    cluster.run("pool", "set-quota", "data", "1GiB")
    wait_until(lambda: len(read_etcd_member_ids(cluster, "etcd-4")) == 5, "etcd has five members")
    old_id = read_etcd_member_ids(cluster, "etcd-4")["etcd-0"]

    cluster.kill_nodes("etcd-0")
    cluster.run("pool", "set-quota", "data", "2GiB")
    shutil.rmtree(directory)
    old_copy.rename(directory)
    cluster.start_nodes("etcd-0")

    wait_until(
        lambda: read_etcd_member_ids(cluster, "etcd-4").get("etcd-0") not in (None, old_id),
        "etcd-0 has joined etcd",
    )
    cluster.kill_nodes("etcd-1", "etcd-2")
    cluster.run("pool", "set-quota", "data", "3GiB")


def test_erased_etcd_members_rejoin_under_new_ids(cluster: Cluster) -> None:
    old_ids = read_etcd_member_ids(cluster, "etcd-4")

    def wait_until_replaced(*names: str) -> None:
        def have_new_ids() -> bool:
            new_ids = read_etcd_member_ids(cluster, "etcd-4")
            return all(new_ids.get(name) not in (None, old_ids[name]) for name in names)

        wait_until(have_new_ids, f"{names} have joined etcd")

    cluster.run("pool", "set-quota", "data", "1GiB")
    cluster.kill_nodes("etcd-0", "etcd-1")
    cluster.erase_nodes("etcd-0", "etcd-1")
    cluster.start_nodes("etcd-0", "etcd-1")
    wait_until_replaced("etcd-0", "etcd-1")

    # The next two start while no other member is running.
    cluster.stop_all()
    cluster.erase_nodes("etcd-2", "etcd-3")
    cluster.start_nodes("etcd-2", "etcd-3")
    assert not (cluster.get_node("etcd-2").data_directory / "member").exists()
    cluster.start_all()
    wait_until_replaced("etcd-2", "etcd-3")

    cluster.kill_nodes("etcd-4")
    cluster.restart_nodes(*cluster.list_node_names("map"))
    quotas = {pool["name"]: pool["quota_bytes"] for pool in cluster.get_status()["pools"]}
    assert quotas["data"] == 2**30


def stop_with_three_outdated_etcd_members(cluster: Cluster) -> None:
    """etcd-2 misses a commit, and etcd-0 and etcd-1 lose it with their disks."""
    directories = [cluster.get_node(name).data_directory for name in ("etcd-0", "etcd-1")]
    cluster.run("status", "--wait")
    cluster.stop_all()
    for directory in directories:
        shutil.copytree(directory, f"{directory}.old", ignore=shutil.ignore_patterns("*.tmp"))
    cluster.start_all()
    cluster.run("status", "--wait")
    cluster.kill_nodes("etcd-2")
    cluster.run("pool", "set-quota", "data", "1GiB")
    with Client(cluster.config_path) as client, client.open("file", "w") as file:
        file.write("content")
    cluster.stop_all()
    for directory in directories:
        shutil.rmtree(directory)
        Path(f"{directory}.old").rename(directory)


def test_outdated_etcd_majority_waits_for_the_newest_log(cluster: Cluster) -> None:
    stop_with_three_outdated_etcd_members(cluster)
    cluster.start_nodes("etcd-0", "etcd-1", "etcd-2", "map-0")
    assert cluster.run("status", check=False).returncode == 1, "a map leader was elected"
    cluster.start_all()
    cluster.run("status", "--wait")
    cluster.kill_nodes("etcd-3", "etcd-4")
    cluster.restart_nodes(*cluster.list_node_names("map"))
    cluster.run("cluster", "wait", cluster.directory)
    assert_quota_and_file_are_kept(cluster)


@pytest.mark.long_scenario
def test_etcd_majority_starts_without_members_that_never_return(cluster: Cluster) -> None:
    cluster.run("status", "--wait")
    cluster.kill_nodes(*cluster.list_node_names("etcd"))
    cluster.start_nodes("etcd-0", "etcd-1", "etcd-2")
    wait_until(
        lambda: cluster.run("pool", "set-quota", "data", "1GiB", check=False).returncode == 0,
        "the map service commits",
    )


@pytest.mark.long_scenario
def test_outdated_etcd_majority_halts_until_a_restore(cluster: Cluster) -> None:
    stop_with_three_outdated_etcd_members(cluster)
    cluster.start_nodes(*set(cluster.list_node_names()) - {"etcd-3", "etcd-4"})
    wait_until(
        lambda: "etcd_state_lost" in cluster.run("status", "--json", check=False).stdout,
        "the map service has halted",
    )
    assert "map restore" in cluster.run("info", "file", check=False).stderr
    cluster.start_nodes("etcd-3", "etcd-4")
    cluster.run("map", "restore")
    cluster.stop_all()
    cluster.start_all()
    assert_quota_and_file_are_kept(cluster)
    cluster.wait_until_healthy()
    cluster.run("fsck")


def test_added_storage_node_joins(cluster: Cluster) -> None:
    assert cluster.run("cluster", "add-storage", cluster.directory).stdout == "storage-6\n"
    cluster.run("cluster", "wait", cluster.directory)
    assert "storage-6" in [node["name"] for node in cluster.get_status()["nodes"]]


def test_hosts_of_an_inventory_start_one_after_another(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    # A subnet of its own keeps concurrent test runs apart.
    subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    inventory_path = cluster.directory / "hosts.toml"
    inventory_path.write_text(
        "base_port = 17400\n"
        + "".join(
            f'[[host]]\nname = "host{index}"\naddress = "{subnet}.{index}"\n'
            "metadata_servers = 1\nstorage_nodes = 2\n"
            for index in (1, 2, 3)
        )
    )
    cluster.run("cluster", "init", cluster.directory, "--inventory", inventory_path)
    cluster.start_all("--host", "host1")
    assert {node.host for node in cluster.list_nodes() if node.pid is not None} == {"host1"}
    cluster.start_all("--host", "host2")
    cluster.start_all("--host", "host3")
    cluster.run("cluster", "wait", cluster.directory)
    (cluster.mount() / "file").write_text("content")
    assert (cluster.mount() / "file").read_text() == "content"


def test_quota_is_limited_to_the_disk(unstarted_cluster: Cluster) -> None:
    unstarted_cluster.start_all("--storage-nodes", 3, "--storage-quota", "1PiB")
    disk_bytes = shutil.disk_usage(unstarted_cluster.directory).total
    quotas = [node["quota_bytes"] for node in unstarted_cluster.get_status()["nodes"]]
    assert len(quotas) == 3 and max(quotas) < disk_bytes
    assert "limiting quota=" in (unstarted_cluster.log_directory / "storage-0.log").read_text()


def test_failing_etcd_member_does_not_keep_another_from_rejoining(cluster: Cluster) -> None:
    def restart_failing_member() -> str:
        """Without etcd on its PATH, the member fails after it has replaced its id."""
        arguments = ("serve", "--name", "etcd-0")
        return cluster.run(*arguments, check=False, environment={"PATH": "/missing"}).stderr

    def has_rejoined() -> bool:
        restart_failing_member()
        return read_etcd_member_ids(cluster, "etcd-2").get("etcd-1", previous_id) != previous_id

    previous_id = read_etcd_member_ids(cluster, "etcd-2")["etcd-1"]
    cluster.kill_nodes("etcd-0")
    assert "removed the previous etcd member" in restart_failing_member()
    cluster.restart_nodes("etcd-1")
    wait_until(has_rejoined, "etcd-1 has rejoined", timeout_s=90)


def test_restarted_etcd_leader_rejoins_under_a_new_id(cluster: Cluster) -> None:
    """The leader restarts during the election of its successor, and its disk could be old."""
    member_ids = read_etcd_member_ids(cluster, "etcd-0")
    url = f"https://{cluster.get_node('etcd-0').address}/v3/maintenance/status"
    status = json.loads(fetch_url(url, b"{}", create_etcd_tls_context(cluster.key_directory)))
    leader = next(name for name, member_id in member_ids.items() if member_id == status["leader"])
    follower = next(name for name in member_ids if name != leader)
    cluster.restart_nodes(leader)
    wait_until(
        lambda: read_etcd_member_ids(cluster, follower).get(leader) not in (None, status["leader"]),
        f"{leader} has rejoined",
    )
