"""`map restore --force` from a backup that lacks later revocations."""

import shutil
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from epochfs import Client
from cluster_map.test_cluster_identity import (
    MINIMAL_CLUSTER_OPTIONS,
    erase_etcd,
    start_until_halted,
)
from harness import Cluster, wait_until
from security.test_keys import assert_is_revoked, get_key_states


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    unstarted_cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    return unstarted_cluster


def restore_without_mirrors(cluster: Cluster, *options: str) -> str:
    """Return the command's output."""
    erase_etcd(cluster)
    for mirror_directory in list(cluster.directory.glob("nodes/*/map-backup")):
        shutil.rmtree(mirror_directory)
    cluster.start_nodes(*cluster.list_node_names("map"))
    backup_path = cluster.directory / "map.backup"
    return cluster.run("map", "restore", backup_path, "--force", *options).stdout


def start_node(cluster: Cluster, name: str) -> None:
    def count_starts() -> int:
        return (cluster.log_directory / f"{name}.log").read_text().count("started as")

    start_count = count_starts()
    cluster.start_nodes(name)
    wait_until(lambda: count_starts() > start_count, f"{name} has joined")


def test_forced_restore_without_mirrors_keeps_a_revocation(cluster: Cluster) -> None:
    config_path = cluster.create_key("host")
    cluster.run("map", "backup", cluster.directory / "map.backup")
    cluster.run("key", "revoke", "host")
    output = restore_without_mirrors(cluster)
    assert get_key_states(cluster)["host"] == "revoked"
    assert "Revoked all 1 named keys" in output
    cluster.start_all()
    assert_is_revoked(config_path)
    for usable_path in (cluster.config_path, cluster.create_key("host")):
        with Client(usable_path) as client:
            assert client.listdir("/") == []


def test_forced_restore_keeps_the_named_keys_on_request(cluster: Cluster) -> None:
    cluster.create_key("host")
    cluster.run("map", "backup", cluster.directory / "map.backup")
    assert "Revoked" not in restore_without_mirrors(cluster, "--keep-keys")
    assert set(get_key_states(cluster).values()) == {"active"}


def test_forced_restore_with_current_mirrors_revokes_no_key(cluster: Cluster) -> None:
    cluster.create_key("host")
    erase_etcd(cluster)
    start_until_halted(cluster)
    cluster.run("map", "restore", "--force")
    assert get_key_states(cluster)["host"] == "active"


@pytest.mark.parametrize("name", ["metadata-0", "storage-0"])
def test_server_restores_the_revocation_of_a_shared_key(cluster: Cluster, name: str) -> None:
    cluster.run("map", "backup", cluster.directory / "map.backup")
    cluster.run("key", "revoke", "shared-client")
    summary_path = cluster.get_node(name).data_directory / "map-summary"
    wait_until(
        lambda: summary_path.exists() and b"shared-client" in summary_path.read_bytes(),
        f"{name} has stored the revocation",
    )
    restore_without_mirrors(cluster)
    start_node(cluster, name)
    assert get_key_states(cluster)["shared-client"] == "revoked"
    # A metadata server may have been stopped during another revocation.
    expected_state = "active" if name == "storage-0" else "suspended"
    assert get_key_states(cluster)["shared-consumer"] == expected_state


def test_shared_key_waits_for_a_storage_node_that_has_its_revocation(cluster: Cluster) -> None:
    cluster.run("map", "backup", cluster.directory / "map.backup")
    cluster.run("key", "revoke", "shared-client")
    summary_path = cluster.get_node("storage-0").data_directory / "map-summary"
    wait_until(summary_path.exists, "storage-0 has stored the revocation")
    restore_without_mirrors(cluster)
    assert get_key_states(cluster)["shared-client"] == "suspended"
    cluster.erase_nodes("storage-1")
    for _ in range(2):  # At its second start, it has an epoch of the restored map.
        start_node(cluster, "storage-1")
        cluster.kill_nodes("storage-1")
    assert get_key_states(cluster)["shared-client"] == "suspended"
    with ThreadPoolExecutor() as executor:
        refusal = executor.submit(assert_is_revoked, cluster.config_path)
        assert not wait([refusal], timeout=1).done
        cluster.start_nodes("storage-0")
        refusal.result()
