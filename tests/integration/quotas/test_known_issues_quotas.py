"""Open limits of quotas. See journal/bugs/unlink-beside-a-dead-client.md."""

import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness import Cluster


@pytest.mark.xfail(reason="a client opens a cached file without a request", raises=OSError)
@pytest.mark.parametrize("fill_cache, name", [(os.stat, "old"), (os.listdir, ".")])
def test_file_that_a_dead_client_cached_frees_quota_in_a_map_outage(
    cluster: Cluster, fill_cache: Callable[[Path], object], name: str
) -> None:
    mount, dead_mount, data = cluster.mount(), cluster.mount(), bytes(600_000)
    (mount / "old").write_bytes(data)
    cluster.run("quota", "set", "/", "--bytes", "1MiB")
    fill_cache(dead_mount / name)
    cluster.kill_nodes(*cluster.list_node_names("map"))
    dead_mount.kill()
    (mount / "old").unlink()
    (mount / "new").write_bytes(data)


@pytest.mark.xfail(reason="rename gives EXDEV, so mv copies the file", raises=AssertionError)
def test_move_between_quotas_keeps_the_later_writes(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    directory = mounted_directories[0]
    for name in "source", "target":
        (directory / name).mkdir()
        shared_cluster.run("quota", "set", f"/{directory.name}/{name}", "--bytes", "1MiB")
    with open(directory / "source/file", "wb", 0) as file:
        subprocess.run(["mv", directory / "source/file", directory / "target"], check=True)
        file.write(b"later")
    assert (directory / "target/file").read_bytes() == b"later"


# Not strict: the reservation of the open file can end before the other write.
@pytest.mark.xfail(reason="an open file reserves quota", raises=OSError, strict=False)
def test_quota_is_usable_in_full_beside_an_open_file(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    limit = 16 << 20
    shared_cluster.run("quota", "set", f"/{first.name}", "--bytes", limit)
    with open(first / "open", "wb", 0) as file:
        file.write(b"x")
        (second / "large").write_bytes(bytes(limit - 1))


@pytest.mark.xfail(reason="a new server needs a round of all shards", raises=AssertionError)
def test_create_far_below_a_quota_needs_no_other_shard(cluster: Cluster) -> None:
    mount = cluster.mount()
    cluster.run("quota", "set", "/", "--bytes", "1TiB", "--files", 10**9)
    (mount / "first").touch()
    cluster.restart_nodes(cluster.get_status()["shards"][0]["server"])
    cluster.wait_until_healthy()
    os.listdir(mount.path)  # Opens a session with the new server.
    own_server, *other_servers = (shard["server"] for shard in cluster.get_status()["shards"])
    names = [*cluster.list_node_names("map"), min(set(other_servers) - {own_server})]
    cluster.kill_nodes(*names)
    with ThreadPoolExecutor(1) as executor:
        has_returned = bool(wait([executor.submit((mount / "second").touch)], timeout=5).done)
        cluster.start_nodes(*names)
    assert has_returned
