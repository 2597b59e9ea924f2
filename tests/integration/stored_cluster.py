"""Writes and installs an archive of everything that a small cluster stores.

Usage, after `scripts/build.sh epochfs epochfs_shared`:
    PYTHONPATH=python EPOCHFS_LIBRARY=$PWD/build/release/lib/libepochfs.so \\
        /usr/bin/python3 tests/integration/stored_cluster.py

It writes stored_clusters/VERSION.tar.xz. The archive of a published release is never replaced.
An archive has no keys, and has etcd's keys and values in place of its files, which hold addresses.
"""

import base64
import hashlib
import json
import lzma
import os
import random
import shutil
import stat
import tarfile
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from epochfs import Client
from harness import Cluster, wait_until
from harness.acl import ACCESS_ACL, encode_user_acl
from harness.http_client import create_etcd_tls_context, fetch_url

ARCHIVE_DIRECTORY = Path(__file__).parent / "stored_clusters"
CLUSTER_OPTIONS = ("--metadata-servers", 2, "--storage-nodes", 3, "--storage-quota", "128MiB")
CONSUMER_NAME = "lagging"
SPLIT_ENTRY_COUNT = 100
INDEXER_COMMAND = ("feed", "index", "indexer", "--until-current", "--database")
ETCD_KEY_RANGE = {
    "key": base64.b64encode(b"epochfs/").decode(),
    "range_end": base64.b64encode(b"epochfs0").decode(),
}


def call_etcd(cluster: Cluster, method: str, request: dict[str, str]) -> Any:
    address = tomllib.loads(cluster.config_path.read_text())["node"][0]["address"]
    context = create_etcd_tls_context(cluster.key_directory)
    url = f"https://{address}/v3/kv/{method}"
    return json.loads(fetch_url(url, json.dumps(request).encode(), context))


def kill_all_but_etcd(cluster: Cluster) -> None:
    nodes = cluster.list_nodes()
    cluster.kill_nodes(*(node.name for node in nodes if node.pid and node.role != "etcd"))


def describe_tree(client: Client, directory: str = "") -> dict[str, dict[str, Any]]:
    """Return the attributes, xattrs and content digest of each path below `directory`."""
    descriptions: dict[str, dict[str, Any]] = {}
    for name, attributes in client.scandir(directory + "/").items():
        path = f"{directory}/{name}"
        fields = ("inode", "size", "mtime_ns", "ctime_ns", "mode", "uid", "gid", "link_count")
        description = descriptions[path] = {field: getattr(attributes, field) for field in fields}
        if stat.S_ISLNK(attributes.mode):
            description["target"] = client.readlink(path)
            continue
        description["xattrs"] = {
            key: client.getxattr(path, key).hex() for key in client.listxattr(path)
        }
        if stat.S_ISDIR(attributes.mode):
            descriptions |= describe_tree(client, path)
        else:
            with client.open(path, "rb") as file:
                description["sha256"] = hashlib.sha256(file.read()).hexdigest()
    return descriptions


def write_sample_files(client: Client, root: str) -> None:
    generator = random.Random(root)
    client.mkdir(root)
    for index in range(6):  # Directories land on both shards.
        directory = f"{root}/{index}"
        client.mkdir(directory)
        with client.open_raw(f"{directory}/new", os.O_WRONLY | os.O_CREAT, 0o666) as file:
            file.write(generator.randbytes(50) * 7**index)
            file.pwrite(b"overwritten", 20)
            file.pwrite(b"after a hole", 2**20)
        client.setxattr(f"{directory}/new", "user.sample", generator.randbytes(20))
        client.rename(f"{directory}/new", f"{root}/0/renamed-{index}")
        client.link(f"{root}/0/renamed-{index}", os.fsencode(directory) + b"/link-\xff")
        client.symlink("../0", f"{directory}/symlink")


def write_sharing_state(cluster: Cluster, client: Client) -> None:
    """Create a split directory with a quota and an ACL, and a revoked key."""
    client.mkdir("/split")
    client.setxattr("/split", ACCESS_ACL, encode_user_acl([1000], 5))
    cluster.run("quota", "set", "/split", "--bytes", "16MiB")
    for index in range(2 * SPLIT_ENTRY_COUNT):
        with client.open(f"/split/{index}", "x") as file:
            file.write(str(index))
    wait_until(
        lambda: bool(cluster.run_json("info", "split")["split_count"]), "the directory is split"
    )
    cluster.create_key("retired")
    cluster.run("key", "revoke", "retired")


def force_checkpoint_and_feed_archive(cluster: Cluster, client: Client) -> None:
    def create_and_remove_link(index: int) -> None:
        client.symlink("x" * 4000, f"/temporary-{index}")
        client.unlink(f"/temporary-{index}")

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(create_and_remove_link, range(2200)))
    for metric in ("epochfs_shard_checkpoints_total", "epochfs_feed_archived_records_total"):
        urls = [f"http://{node.metrics_address}/metrics" for node in cluster.list_nodes("metadata")]
        wait_until(
            lambda: any(
                line.startswith(f"{metric} ") and not line.endswith(" 0")
                for url in urls
                for line in fetch_url(url).splitlines()
            ),
            f"{metric} is positive",
        )


def write_archive(cluster: Cluster) -> Path:
    directory = cluster.directory
    cluster.start_all(*CLUSTER_OPTIONS)
    cluster.stop_all()
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(f"directory_split_entries = {SPLIT_ENTRY_COUNT}\n{config}")
    cluster.start_all()
    cluster.run("feed", "register", CONSUMER_NAME)
    cluster.run("pool", "set-quota", "data", "64MiB")
    with Client(cluster.config_path) as client:
        write_sample_files(client, "/checkpointed")
        write_sharing_state(cluster, client)
        cluster.run("map", "backup", directory / "map.backup")
        force_checkpoint_and_feed_archive(cluster, client)
        cluster.run(*INDEXER_COMMAND, directory / "index.sqlite")
        write_sample_files(client, "/journaled")
    cluster.run("feed", "ack", CONSUMER_NAME, "--shard", 0, "--through", 3)
    with Client(cluster.config_path) as client:
        expected = {"tree": describe_tree(client), "feed": cluster.read_feed(CONSUMER_NAME)}
    expected["quotas"] = cluster.run_json("quota", "list")
    (directory / "expected.json").write_text(json.dumps(expected))
    return archive_cluster(cluster)


def archive_cluster(cluster: Cluster, name_suffix: str = "") -> Path:
    """Kill the nodes of `cluster`, and return the path of an archive of their data."""
    directory = cluster.directory
    kill_all_but_etcd(cluster)
    entries = call_etcd(cluster, "range", ETCD_KEY_RANGE)["kvs"]
    values = {entry["key"]: entry["value"] for entry in entries if "lease" not in entry}
    (directory / "etcd.json").write_text(json.dumps(values))

    version = cluster.run("--version").stdout.split()[1].partition("+")[0]
    archive_path = ARCHIVE_DIRECTORY / f"{version}{name_suffix}.tar.xz"
    patterns = ("*.json", "*.toml", "*.backup", "*.sqlite", "nodes/metadata-*", "nodes/storage-*")

    def filter_member(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
        return None if Path(member.name).name.startswith("LOG") else member  # RocksDB's text logs.

    # The largest dictionary stores the three replicas as one.
    with lzma.open(archive_path, "w", preset=9) as file, tarfile.open(None, "w", file) as archive:
        for path in sorted(path for pattern in patterns for path in directory.glob(pattern)):
            archive.add(path, path.relative_to(directory), filter=filter_member)
    return archive_path


def install_stored_state(content_directory: Path, cluster: Cluster) -> None:
    """Give a new `cluster` the state of an extracted archive. Only etcd runs afterwards."""
    cluster.start_all(*CLUSTER_OPTIONS)
    kill_all_but_etcd(cluster)
    call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)
    for key, value in json.loads((content_directory / "etcd.json").read_text()).items():
        call_etcd(cluster, "put", {"key": key, "value": value})
    for path in (content_directory / "nodes").iterdir():
        shutil.rmtree(cluster.directory / "nodes" / path.name)
        shutil.copytree(path, cluster.directory / "nodes" / path.name)
    # Since 0.2.0, the data has a cluster id, which the server key must have too.
    if id_path := next(content_directory.glob("nodes/storage-0/cluster-*"), None):
        key_path = cluster.key_directory / "server.key"
        key_path.write_text(f"{id_path.name.split('-')[1]}:{key_path.read_text()}")


def start_from_archive(cluster: Cluster, name: str, temporary_directory: Path) -> None:
    """Start a new `cluster` with the state of stored_clusters/NAME.tar.xz."""
    with tarfile.open(ARCHIVE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(temporary_directory / "stored")
    install_stored_state(temporary_directory / "stored", cluster)
    cluster.start_all()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, closing(Cluster(Path(name))) as new_cluster:
        print(f"Wrote {write_archive(new_cluster)}")
