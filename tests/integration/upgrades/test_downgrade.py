"""The map's stored forms have versions that 7726553 refuses, which would erase their new fields."""

import base64
from pathlib import Path

from harness import Cluster
from stored_cluster import call_etcd


def parse_format_version(message: bytes) -> int:
    assert message[0] == 0x08  # The tag of field 1, a varint.
    return message[1]


def test_state_in_etcd_has_a_newer_version(shared_cluster: Cluster) -> None:
    request = {"key": base64.b64encode(b"epochfs/state/head").decode()}
    head = base64.b64decode(call_etcd(shared_cluster, "range", request)["kvs"][0]["value"])
    assert parse_format_version(head) > 2


def test_map_backup_has_a_newer_version(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.run("map", "backup", tmp_path / "map.backup")
    assert parse_format_version((tmp_path / "map.backup").read_bytes()) > 1
