"""Damage that running storage nodes have repaired does not fail their next disk checks."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checker.faults import has_problem
from epochfs import Client
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, wait_until
from storage.test_lost_records import NODE_NAMES
from storage.test_space_reclamation import MIB, read_file, try_write_file

CONTAINER_HEADER_SIZE = 1024
CONTENTS = {name: f"the record to damage on {name}".encode().ljust(20_000) for name in NODE_NAMES}


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    unstarted_cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with Client(unstarted_cluster.config_path) as client:
        for name, content in CONTENTS.items():
            with client.open(f"/{name}", "wb") as file:
                file.write(content)
    return unstarted_cluster


def find_containers(cluster: Cluster, name: str) -> list[Path]:
    paths = cluster.get_node(name).data_directory.glob("containers/*")
    return [path for path in paths if CONTENTS[name] in path.read_bytes()]


def write_zeros(path: Path, offset: int, size: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(size))


def restart_and_check_disks(cluster: Cluster) -> None:
    cluster.kill_nodes(*NODE_NAMES)
    cluster.start_nodes(*NODE_NAMES)
    log_paths = [cluster.log_directory / f"{name}.log" for name in NODE_NAMES]
    wait_until(
        lambda: all(path.read_text().count("started as node_id") > 1 for path in log_paths),
        "the nodes have started",
    )
    assert not any("is empty, outdated or damaged" in path.read_text() for path in log_paths)
    with Client(cluster.config_path) as client:
        for name, content in CONTENTS.items():
            with client.open(f"/{name}", "rb") as file:
                assert file.read() == content


def test_repaired_entry_header_passes_the_disk_check(cluster: Cluster) -> None:
    for name in NODE_NAMES:
        for path in find_containers(cluster, name):
            for match in re.finditer(CONTENTS[name], path.read_bytes()):  # A resend adds a copy.
                write_zeros(path, match.start() - 64, 65)

    def is_repaired() -> bool:
        return (
            cluster.run("fsck", check=False).returncode == 0
            and all(find_containers(cluster, name) for name in NODE_NAMES)
            and not has_problem(cluster, "segments_damaged")
        )

    wait_until(is_repaired, "the records are repaired")
    # A repair ends with a checkpoint, which only a node's later report can confirm.
    with Client(cluster.config_path) as client:
        assert try_write_file(client, "/marker", bytes(MIB))
    wait_until(
        lambda: all(node["used_bytes"] >= MIB for node in cluster.get_status()["nodes"]),
        "every node has reported again",
    )
    wait_until(lambda: not has_problem(cluster, "segments_damaged"), "the repairs have ended")
    restart_and_check_disks(cluster)


def test_write_to_a_replaced_container_file_is_not_acknowledged(cluster: Cluster) -> None:
    for node in cluster.list_nodes("storage"):
        for path in list(node.data_directory.glob("containers/*")):
            shutil.copyfile(path, node.data_directory / "copy").rename(path)
    with Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        write = executor.submit(try_write_file, client, "/new", b"content")

        def start_nodes_and_check() -> bool:
            cluster.run("cluster", "start", cluster.directory, *NODE_NAMES, check=False)
            return write.done()

        wait_until(start_nodes_and_check, "the write has returned")
        assert write.result()
    cluster.stop_all()
    cluster.start_all()
    with Client(cluster.config_path) as client:
        assert read_file(client, "/new") == b"content"


def test_header_of_a_recent_container_is_restored(cluster: Cluster) -> None:
    paths = [path for name in NODE_NAMES for path in find_containers(cluster, name)]
    for path in paths:
        write_zeros(path, 0, CONTAINER_HEADER_SIZE)
    wait_until(
        lambda: all(any(path.read_bytes()[:CONTAINER_HEADER_SIZE]) for path in paths),
        "the headers are restored",
    )
    restart_and_check_disks(cluster)
