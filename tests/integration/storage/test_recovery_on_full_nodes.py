"""The file of a dead writer is recovered while the nodes are full and one of them is down."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import epochfs
from harness import Cluster
from storage.test_space_reclamation import MIB, read_file, try_write_file

WRITE_AND_DIE = """
import epochfs, os, signal, sys
client = epochfs.Client(sys.argv[1])
files = [client.open_raw(path, os.O_WRONLY | os.O_CREAT) for path in sys.argv[4:]]
for file in files:
    file.truncate(int(sys.argv[3]))
for file in files:
    file.pwrite(bytes(int(sys.argv[2])), 0)
os.kill(os.getpid(), signal.SIGKILL)
"""


def check_files_of_dead_writer(
    cluster: Cluster, file_count: int, size: int, initial_size: int = 0
) -> None:
    cluster.start_all("--storage-nodes", 4, "--storage-quota", "64MiB")
    paths = [f"/file-{index}" for index in range(file_count)]
    arguments = [str(cluster.config_path), str(size), str(initial_size), *paths]
    writer = subprocess.run(
        [sys.executable, "-c", WRITE_AND_DIE, *arguments],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
    )
    assert writer.returncode == -signal.SIGKILL
    with epochfs.Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        while try_write_file(client, f"/{os.urandom(8).hex()}", bytes(MIB)):
            pass
        cluster.kill_nodes("storage-0")
        reads = executor.submit(lambda: all(read_file(client, p) == bytes(size) for p in paths))
        try:
            assert reads.result(timeout=35)
        finally:
            cluster.start_nodes("storage-0")


def test_file_of_a_dead_writer_is_readable_with_full_nodes_and_one_down(
    unstarted_cluster: Cluster,
) -> None:
    check_files_of_dead_writer(unstarted_cluster, file_count=1, size=24 * MIB)


def test_many_files_of_a_dead_writer_are_readable_with_full_nodes_and_one_down(
    unstarted_cluster: Cluster,
) -> None:
    check_files_of_dead_writer(unstarted_cluster, file_count=20, size=2 * MIB)
