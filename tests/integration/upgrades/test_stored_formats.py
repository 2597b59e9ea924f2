"""This program opens what each release has stored. docs/formats.md lists the formats."""

import base64
import json
import os
import re
import shutil
import socket
import sqlite3
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from harness.quota import assert_usage_matches_walk, assert_user_usage_matches_walk
from security.test_altered_traffic import ENCRYPTION_SETTING
from stored_cluster import (
    ARCHIVE_DIRECTORY,
    CONSUMER_NAME,
    ETCD_KEY_RANGE,
    INDEXER_COMMAND,
    call_etcd,
    describe_tree,
    install_stored_state,
)

FEATURE_LEVEL_BY_RELEASE = {"0.1.0": 1, "7726553": 1, "0.2.0": 1, "0.3.0": 2}
RELEASES = list(FEATURE_LEVEL_BY_RELEASE)
LEVEL_1_RELEASES = [release for release in RELEASES if FEATURE_LEVEL_BY_RELEASE[release] == 1]


@pytest.fixture(scope="module", params=RELEASES)
def content_directory(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Path:
    directory = tmp_path_factory.mktemp("stored-cluster") / str(request.param)
    with tarfile.open(ARCHIVE_DIRECTORY / f"{request.param}.tar.xz") as archive:
        archive.extractall(directory)
    return directory


@pytest.fixture
def cluster(unstarted_cluster: Cluster, content_directory: Path) -> Cluster:
    install_stored_state(content_directory, unstarted_cluster)
    return unstarted_cluster


def check_content(cluster: Cluster, content_directory: Path, has_rollback: bool = False) -> None:
    expected = json.loads((content_directory / "expected.json").read_text())
    with Client(cluster.config_path) as client:
        assert describe_tree(client) == expected["tree"]
    records = cluster.read_feed(CONSUMER_NAME)
    records_by_id = {(record["shard"], record["record"]): record for record in records}
    last_records = {record["shard"]: record["record"] for record in expected["feed"]}
    gaps = [(row["shard"], row["previous_record"]) for row in records if row["type"] == "rollback"]
    assert sorted(gaps) == (sorted(last_records.items()) if has_rollback else [])
    assert len(records) == len(expected["feed"]) + len(gaps)
    for record in expected["feed"]:  # A later release may add fields.
        assert record.items() <= records_by_id[record["shard"], record["record"]].items()
    pools = {pool["name"]: pool for pool in cluster.get_status()["pools"]}
    assert pools["data"]["quota_bytes"] == 64 << 20
    if "quotas" in expected:  # 0.1.0 has neither quotas nor split directories.
        assert cluster.run_json("quota", "list") == expected["quotas"]
        assert cluster.run_json("info", "split")["split_count"]
    cluster.wait_until_healthy()
    cluster.run("fsck")


def test_stored_cluster_starts_and_accepts_changes(
    cluster: Cluster, content_directory: Path, tmp_path: Path
) -> None:
    assert "storage-2" in cluster.run("cluster", "ps", content_directory).stdout
    cluster.start_all()
    check_content(cluster, content_directory)
    for name in cluster.list_node_names("metadata"):
        assert "replacing" not in (cluster.log_directory / f"{name}.log").read_text()

    with Client(cluster.config_path) as client:
        with client.open("/checkpointed/0/renamed-5", "a") as file:
            file.write("appended")
        client.mkdir("/new")
        path_count = len(describe_tree(client))
    index_path = shutil.copy(content_directory / "index.sqlite", tmp_path)
    cluster.run(*INDEXER_COMMAND, index_path)
    with closing(sqlite3.connect(index_path)) as database:
        assert database.execute("SELECT count(*) FROM entries").fetchone() == (path_count,)


@pytest.mark.parametrize("content_directory", LEVEL_1_RELEASES, indirect=True)
def test_stored_cluster_is_whole_after_cluster_upgrade(
    cluster: Cluster, content_directory: Path
) -> None:
    cluster.start_all()
    assert cluster.get_status()["feature_level"] == 1
    cluster.run("cluster", "upgrade")
    check_content(cluster, content_directory)
    cluster.stop_all()
    cluster.start_all()
    assert cluster.get_status()["feature_level"] == 2
    check_content(cluster, content_directory)


def test_stored_checkpoints_and_backups_replace_lost_disks(
    cluster: Cluster, content_directory: Path
) -> None:
    cluster.erase_nodes(*cluster.list_node_names("metadata"))
    call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)
    cluster.start_nodes(*cluster.list_node_names())
    wait_until(
        lambda: "etcd has lost state" in cluster.run("status", check=False).stdout,
        "the map service halts",
    )
    # Every node answers, but not at the address that the stored map has.
    cluster.run("map", "restore", content_directory / "map.backup", "--force")
    cluster.stop_all()
    cluster.start_all()
    check_content(cluster, content_directory, has_rollback=True)
    # The empty etcd's first map had level 2.
    assert cluster.get_status()["feature_level"] == FEATURE_LEVEL_BY_RELEASE[content_directory.name]


def wait_for_log_message(cluster: Cluster, log_pattern: str, message: str) -> None:
    wait_until(
        lambda: any(message in log.read_text() for log in cluster.log_directory.glob(log_pattern)),
        f"{log_pattern} has {message!r}",
    )


@pytest.mark.parametrize("content_directory", ["0.1.0"], indirect=True)
def test_stored_inodes_get_paths(cluster: Cluster, content_directory: Path) -> None:
    cluster.start_all()
    for shard in range(2):
        wait_for_log_message(cluster, "metadata-*", f"shard={shard} has recorded the name of every")
    check_content(cluster, content_directory)
    cluster.run("feed", "register", "paths")
    with Client(cluster.config_path) as client:
        for index in range(6):  # Each file keeps one of its two names.
            client.unlink(f"/journaled/0/renamed-{index}")
            client.unlink(b"/checkpointed/%d/link-\xff" % index)
        expected_paths = [path for path, row in describe_tree(client).items() if "xattrs" in row]
        for path in expected_paths:
            client.chmod(path, 0o700)
    paths = [
        record.get("path") or os.fsdecode(base64.b64decode(record["path_base64"]))
        for record in cluster.read_feed("paths", "--paths", "--type", "setattr")
    ]
    assert sorted(paths) == sorted(expected_paths)


@pytest.mark.parametrize("content_directory", ["0.1.0"], indirect=True)
@pytest.mark.parametrize(
    ("key", "log_pattern", "message"),
    [
        (b"head", "map-*", "etcd has format_version=99; expected 1 to 4"),
        (b"manifest/0", "metadata-*", "the journal has format_version=99; expected 1"),
    ],
)
def test_servers_name_an_unknown_format_version(
    cluster: Cluster, key: bytes, log_pattern: str, message: str
) -> None:
    request = {"key": base64.b64encode(b"epochfs/state/" + key).decode()}
    value = base64.b64decode(call_etcd(cluster, "range", request)["kvs"][0]["value"])
    # format_version is field 1, before an epoch or a ShardImage, which starts with a fixed64.
    value = re.sub(rb"(?s)\x08\x01(?=\x10|\x12..?\x09)", b"\x08\x63", value, count=1)
    call_etcd(cluster, "put", request | {"value": base64.b64encode(value).decode()})
    cluster.run("cluster", "start", cluster.directory, *cluster.list_node_names(), check=False)
    wait_for_log_message(cluster, log_pattern, message)


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_server_tells_its_protocol_version_to_a_client_of_another(
    unstarted_cluster: Cluster, is_encrypted: bool
) -> None:
    cluster = unstarted_cluster
    cluster.write_small_config()
    if not is_encrypted:
        config = cluster.config_path.read_text()
        cluster.config_path.write_text(config.replace(ENCRYPTION_SETTING, ""))
    cluster.start_all()
    node = cluster.get_node("map-0")
    host, _, port = node.address.partition(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"EFS\x63".ljust(40, b"\0"))
        assert connection.recv(4, socket.MSG_WAITALL) == b"EFS" + bytes([4 if is_encrypted else 3])
    wait_for_log_message(cluster, "map-0.log", "peer has protocol_version=99; expected 3")


def test_quota_counts_a_stored_tree(cluster: Cluster) -> None:
    cluster.start_all()
    cluster.run("quota", "set", "/", "--bytes", "1GiB")
    assert_usage_matches_walk(cluster, cluster.mount().path)


@pytest.mark.parametrize("content_directory", LEVEL_1_RELEASES, indirect=True)
def test_upgrade_counts_the_stored_usage_by_user(cluster: Cluster) -> None:
    cluster.start_all()
    for arguments in (["usage"], ["quota", "set", "--user", "0", "--files", "1"]):
        assert "cluster upgrade" in cluster.run(*arguments, check=False).stderr
    cluster.run("cluster", "upgrade")
    assert_user_usage_matches_walk(cluster, cluster.mount().path)


def test_stored_cluster_starts_after_its_lost_server_key_is_replaced(
    cluster: Cluster, content_directory: Path
) -> None:
    cluster.stop_all()
    (cluster.key_directory / "server.key").unlink()
    cluster.run("cluster", "replace-keys", cluster.directory)
    cluster.start_all()
    check_content(cluster, content_directory)


@pytest.mark.parametrize("content_directory", ["0.1.0", "7726553"], indirect=True)
def test_node_adopts_its_previous_disk_only_on_request(
    cluster: Cluster, content_directory: Path
) -> None:
    """The disk has no cluster id, and the map lists the empty disk that replaced it."""
    directory = cluster.get_node("storage-0").data_directory
    previous_directory = directory.rename(cluster.directory / "previous-disk")
    cluster.start_all()
    cluster.wait_until_healthy()
    cluster.kill_nodes("storage-0")
    cluster.erase_nodes("storage-0")
    previous_directory.rename(directory)
    cluster.run("cluster", "start", cluster.directory, "storage-0", check=False)
    wait_until(lambda: cluster.get_node("storage-0").pid is None, "storage-0 has exited")
    assert "adopt-disk" in (cluster.log_directory / "storage-0.log").read_text()

    (directory / "adopt-disk").touch()
    cluster.start_nodes("storage-0")
    wait_until(lambda: not (directory / "adopt-disk").exists(), "the disk is adopted")
    cluster.run("status", "--wait")
    assert list(directory.glob("map-backup.*/0"))  # Its copy of the map is not used.
    check_content(cluster, content_directory)
