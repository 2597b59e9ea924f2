"""The `feed` commands against a real cluster."""

import base64
import json
import os
from pathlib import Path

from harness import Cluster


def test_records_describe_each_change(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    directory, other_client_directory = mounted_directories
    shared_cluster.run("feed", "register", "describer")
    binary_name = b'final"\n\xff'
    (directory / "temporary").write_bytes(b"12345")
    inode = (other_client_directory / "temporary").stat().st_ino  # Also commits the write.
    (directory / "temporary").rename(directory / os.fsdecode(binary_name))
    (directory / os.fsdecode(binary_name)).unlink()

    records = [item for item in shared_cluster.read_feed("describer") if item["inode"] == inode]
    assert [record["type"] for record in records] == ["create", "write", "rename", "unlink"]
    assert (records[0]["parent"], records[0]["name"]) == (directory.stat().st_ino, "temporary")
    assert records[1]["attributes"]["size"] == 5
    assert records[0]["time"] < records[1]["attributes"]["mtime"] < records[1]["time"]
    assert base64.b64decode(records[2]["new_name_base64"]) == binary_name
    assert records[3]["attributes"]["link_count"] == 0


def test_read_resumes_after_acknowledged_record(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    shared_cluster.run("feed", "register", "resumer")
    for index in range(5):
        (mounted_directories[0] / f"link-{index}").symlink_to("target")
    records = shared_cluster.read_feed("resumer")
    assert [record["name"] for record in records] == [f"link-{index}" for index in range(5)]
    shard, first_record = records[0]["shard"], records[0]["record"]

    shared_cluster.run("feed", "ack", "resumer", "--shard", shard, "--through", first_record + 1)
    assert shared_cluster.read_feed("resumer") == records[2:]
    options = ("--shard", shard, "--from", first_record + 3)
    assert shared_cluster.read_feed("resumer", *options) == records[3:]
    lag_by_name = {row["name"]: row["lag"] for row in shared_cluster.run_json("feed", "list")}
    assert lag_by_name["resumer"] == 3

    shared_cluster.run("feed", "deregister", "resumer")
    assert "resumer" not in shared_cluster.run("feed", "list").stdout


def test_invalid_requests_name_their_cause(shared_cluster: Cluster) -> None:
    shared_cluster.run("feed", "register", "valid")
    for arguments, expected_message in [
        ("register a/b", "letters, digits"),
        ("read unknown", "not registered"),
        ("deregister unknown", "not registered"),
        ("read valid --from 1", "--shard"),
        ("read valid --shard 0 --from 0", "numbered from 1"),
        ("read valid --shard 99", "shard=99"),
        ("ack valid --shard 0 --through 1000000", "beyond"),
    ]:
        result = shared_cluster.run("feed", *arguments.split(), check=False)
        assert result.returncode != 0 and expected_message in result.stderr, arguments


def test_follow_delivers_each_record_once_across_erased_servers(cluster: Cluster) -> None:
    mount = cluster.mount()
    cluster.run("feed", "register", "follower")
    output = cluster.spawn("feed", "read", "follower", "--follow").stdout
    assert output is not None
    (mount / "before").symlink_to("target")
    before = json.loads(output.readline())

    server_names = cluster.list_node_names("metadata")
    cluster.kill_nodes(*server_names)
    cluster.erase_nodes(*server_names)
    cluster.start_nodes(*server_names)
    (mount / "after").symlink_to("target")
    after = json.loads(output.readline())

    assert (before["name"], after["name"]) == ("before", "after")
    assert after["record"] == before["record"] + 1
    assert cluster.read_feed("follower") == [before, after]
