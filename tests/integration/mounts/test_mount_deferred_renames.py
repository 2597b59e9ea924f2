"""A rename that waits for a shard or a client does not hold the kernel's rename lock."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import Cluster


def test_rename_of_a_file_does_not_wait_for_an_unrelated_shard(cluster: Cluster) -> None:
    """A directory's rename needs every shard while the feed has a consumer."""
    cluster.run("feed", "register", "reader")
    mount = cluster.mount()
    servers = [shard["server"] for shard in cluster.get_status()["shards"]]
    directories = []
    for index in range(64):
        (mount / str(index)).mkdir()
        if cluster.run_json("info", f"/{index}")["shard"] == 0:
            directories.append(mount / str(index))
        if len(directories) == 2:
            break
    assert len(directories) == 2
    source, destination = directories
    (mount / "file").touch()
    paused_names = [*cluster.list_node_names("map"), servers[-1]]  # No failover can start.
    with ThreadPoolExecutor() as executor:
        cluster.pause_nodes(*paused_names)
        try:
            directory_rename = executor.submit(os.rename, source, destination / "directory")
            time.sleep(0.3)
            rename = executor.submit(os.rename, mount / "file", destination / "file")
            finished, _ = wait([rename], timeout=2)
        finally:
            cluster.resume_nodes(*paused_names)
    assert finished
    rename.result()
    directory_rename.result()
    assert sorted(os.listdir(destination)) == ["directory", "file"]


@pytest.mark.parametrize("held", ["source_stream", "target_stream", "cached_name"])
def test_rename_does_not_wait_for_the_dead_client_of_another(cluster: Cluster, held: str) -> None:
    mount, dead_mount = cluster.mount(), cluster.mount()
    for name in ("a", "b", "c", "d"):
        (mount / name).mkdir()
        (mount / name / "file").write_text(name)
    writer = None
    if held == "cached_name":
        assert not (dead_mount / "b" / "new").exists()
        target = mount / "b" / "new"
    else:
        path = dead_mount / ("a" if held == "source_stream" else "b") / "file"
        writer = subprocess.Popen(
            ["sh", "-c", 'exec 3>>"$0"; printf x >&3; echo; read line', path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert writer.stdout is not None
        writer.stdout.readline()
        target = mount / "b" / "file"
    with ThreadPoolExecutor() as executor:
        dead_mount.pause()
        try:
            blocked_rename = executor.submit(os.rename, mount / "a" / "file", target)
            time.sleep(0.3)
            executor.submit(os.rename, mount / "c" / "file", mount / "d" / "file").result(60)
            assert not blocked_rename.done()
        finally:
            dead_mount.resume()
            if writer is not None:
                writer.communicate()
    blocked_rename.result()
    assert target.read_text() == ("ax" if held == "source_stream" else "a")
    assert os.listdir(mount / "a") == []
    assert cluster.get_status()["recent_evictions"] == []
