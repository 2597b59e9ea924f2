"""An open limit of a dead writer's recovery. See journal/bugs/appends-kept-in-place.md."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from epochfs import Client
from harness import Cluster, DiskFault, DiskFaultInjector
from harness.program import REPOSITORY_DIRECTORY
from storage.test_space_reclamation import MIB, read_file, try_write_file

WRITER_SCRIPT = """
import epochfs, os, sys, threading
client = epochfs.Client(sys.argv[1])
files = [client.open_raw(path, os.O_WRONLY | os.O_CREAT) for path in sys.argv[2:]]
for file in files:
    file.pwrite(b"x", 0)
print(flush=True)
input()
for file in files:
    threading.Thread(target=file.pwrite, args=[bytes(2 << 20), 1]).start()
input()
"""


@pytest.mark.long_scenario
# Not strict: the writer can resend its appends, and their copies can fit.
@pytest.mark.xfail(reason="the append stays on two replicas", raises=OSError, strict=False)
def test_visible_append_of_a_dead_writer_survives_the_loss_of_two_disks(
    unstarted_cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    def read_files() -> list[int]:
        with Client(cluster.config_path) as client:
            return [len(read_file(client, path)) for path in paths]

    cluster, paths = unstarted_cluster, [f"/file-{index}" for index in range(20)]
    options = "--metadata-servers", 1, "--storage-nodes", 4, "--storage-quota", "64MiB"
    cluster.start_all(*options, environment=disk_faults.environment)
    cluster.kill_nodes("storage-3")
    with subprocess.Popen(
        [sys.executable, "-c", WRITER_SCRIPT, cluster.config_path, *paths],
        cwd=REPOSITORY_DIRECTORY / "python",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    ) as writer:
        assert writer.stdin and writer.stdout and writer.stdout.readline()
        disk_faults.set_fault("storage-0", DiskFault(is_hung=True))
        writer.stdin.write(b"\n")
        time.sleep(1)
        writer.kill()
    disk_faults.set_fault("storage-0", DiskFault(fails_writes=True, is_full=True))
    cluster.start_nodes("storage-3")
    with Client(cluster.config_path) as client:
        while try_write_file(client, f"/{os.urandom(8).hex()}", bytes(MIB)):
            pass
    with ThreadPoolExecutor(1) as executor:
        cluster.kill_nodes("storage-0")
        try:
            sizes = executor.submit(read_files).result(timeout=60)
            cluster.kill_nodes("storage-1", "storage-2")
            cluster.erase_nodes("storage-1", "storage-2")
        finally:
            cluster.start_nodes(*(node.name for node in cluster.list_nodes() if node.pid is None))
    assert read_files() == sizes
