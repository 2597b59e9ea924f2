"""Writes stored_clusters/VERSION-crashed.tar.xz: a cluster that lost every process during work.

Run it like stored_cluster.py. The stored state has sessions, a lock, an unlinked open file,
acknowledged writes that no shard knows, a prepared rename, a feed backlog and a large directory.
"""

import fcntl
import json
import multiprocessing
import os
import random
import signal
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from epochfs import Client
from harness import Cluster, wait_until
from stored_cluster import CLUSTER_OPTIONS, CONSUMER_NAME, archive_cluster, describe_tree

LARGE_ENTRY_COUNT = 3000
OPEN_PATHS = ("/source/open", "/target/open")


def generate_content(path: str) -> bytes:
    return random.Random(path).randbytes(100) * 300


def create_files(client: Client) -> None:
    def create_file(path: str) -> None:
        with client.open(path, "x") as file:
            file.write("" if path.startswith("/large") else path)

    for directory in ("/source", "/target", "/large"):
        client.mkdir(directory)
    paths = [f"/large/{index}" for index in range(LARGE_ENTRY_COUNT)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(create_file, [*paths, "/source/renamed"]))


def crash_during_work(directory: Path) -> None:
    """Ends with SIGKILL for the metadata servers and for this process."""
    cluster = Cluster(directory, client_directory=directory)
    client = Client(cluster.config_path)
    paths = (*OPEN_PATHS, "/source/unlinked")
    files = {path: client.open_raw(path, os.O_RDWR | os.O_CREAT) for path in paths}
    for path, file in files.items():
        file.write(generate_content(path)[:1000])
        file.set_lock(fcntl.F_WRLCK)
    client.unlink("/source/unlinked")
    expected = {"tree": describe_tree(client, "/large"), "feed": cluster.read_feed(CONSUMER_NAME)}
    (directory / "expected.json").write_text(json.dumps(expected))
    threading.Thread(target=client.rename, args=("/source/renamed", "/target/renamed")).start()
    wait_until(
        lambda: any(node.pid is None for node in cluster.list_nodes("metadata")),
        "the rename's coordinator has crashed",
    )
    cluster.kill_nodes(*(node.name for node in cluster.list_nodes("metadata") if node.pid))
    for path in OPEN_PATHS:
        files[path].write(generate_content(path)[1000:])
    signal.raise_signal(signal.SIGKILL)


def write_archive(cluster: Cluster) -> Path:
    cluster.start_all(*CLUSTER_OPTIONS)
    cluster.run("feed", "register", CONSUMER_NAME)
    with Client(cluster.config_path) as client:
        create_files(client)
    assert len({cluster.run_json("info", path)["shard"] for path in ("source", "target")}) == 2
    environment = {"EPOCHFS_CRASH_POINT": "transaction.decided"}
    cluster.restart_nodes(*cluster.list_node_names("metadata"), environment=environment)
    cluster.wait_until_healthy()
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=crash_during_work, args=(cluster.directory,))
    process.start()
    process.join()
    assert process.exitcode == -signal.SIGKILL
    return archive_cluster(cluster, name_suffix="-crashed")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, closing(Cluster(Path(name))) as new_cluster:
        print(f"Wrote {write_archive(new_cluster)}")
