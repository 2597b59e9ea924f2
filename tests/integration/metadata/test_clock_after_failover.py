"""The times of a split directory after a failover to a server whose clock is behind."""

import os
import subprocess
from itertools import count
from pathlib import Path

from epochfs import Client
from harness import Cluster, wait_until
from metadata.test_directory_split import SPLIT_ENTRY_COUNT

SHARD_SHIFT = 43


def create_file(client: Client, path: str) -> int:
    """Return the new file's shard, which is that of its partition."""
    with client.open_raw(path, os.O_CREAT | os.O_RDWR) as file:
        return file.stat().inode >> SHARD_SHIFT


def test_create_on_the_successor_advances_the_times(
    unstarted_cluster: Cluster, tmp_path: Path
) -> None:
    def has_names_on_two_shards() -> bool:
        path = f"/large/{next(indexes)}"
        paths_by_shard[create_file(client, path)] = path
        return len(paths_by_shard) > 1

    cluster, indexes = unstarted_cluster, count()
    library_path = tmp_path / "clock_skew.so"
    source_path = Path(__file__).parents[1] / "feed" / "clock_skew.c"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    cluster.write_small_config()
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(f"directory_split_entries = {SPLIT_ENTRY_COUNT}\n{config}")
    environment = {"LD_PRELOAD": str(library_path), "CLOCK_SKEW_DIRECTORY": str(tmp_path)}
    cluster.start_all(environment=environment)
    paths_by_shard: dict[int, str] = {}
    with Client(cluster.config_path) as client:
        client.mkdir("/large")
        shard = client.stat("/large").inode >> SHARD_SHIFT
        wait_until(has_names_on_two_shards, "both partitions have a new name")
        for path in paths_by_shard.values():
            client.unlink(path)
    own_path = paths_by_shard.pop(shard)
    (other_path,) = paths_by_shard.values()

    # Each call has its own client, because one that reconnects passes its clock to the successor.
    markers = [tmp_path / str(node.pid) for node in cluster.list_nodes("metadata")]
    for marker in markers:
        marker.touch()
    with Client(cluster.config_path) as client:
        create_file(client, other_path)
    with Client(cluster.config_path) as client:
        old_attributes = client.stat("/large")
    server_name = cluster.get_status()["shards"][shard]["server"]
    for marker in markers:
        marker.unlink()
    cluster.restart_nodes(server_name)
    cluster.wait_until_healthy()
    with Client(cluster.config_path) as client:
        create_file(client, own_path)
        attributes = client.stat("/large")
    assert attributes.mtime_ns > old_attributes.mtime_ns
    assert attributes.ctime_ns > old_attributes.ctime_ns
