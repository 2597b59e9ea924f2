"""A directory's rename needs every shard while the feed has a consumer."""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import Cluster


def test_rename_of_a_file_does_not_wait_for_an_unrelated_shard(cluster: Cluster) -> None:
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
