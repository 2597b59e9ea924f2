"""Open limits of locks and split directories. See journal/open-limits-of-shared-state.md."""

import fcntl
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from test_directory_split import SPLIT_ENTRY_COUNT, is_split, split_small_directories
from test_mount_locks import Directories, open_lock_file

LINK_COUNT_SCRIPT = """
import sys
from epochfs import Client
client, link_counts = Client(sys.argv[1]), set()
while True:
    if (link_count := client.stat("/").link_count) not in link_counts:
        link_counts.add(link_count)
        print(link_count, flush=True)
"""


# Not strict: a stalled test process may look only after the eviction.
@pytest.mark.xfail(reason="the shard waits for the holder's answer or eviction", strict=False)
def test_nonblocking_lock_does_not_wait_for_a_paused_holder(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    holder, other = open_lock_file(first.path), open_lock_file(second.path)
    with holder, other, ThreadPoolExecutor() as executor:
        fcntl.flock(holder, fcntl.LOCK_EX)
        first.pause()
        attempt = executor.submit(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        finished, _ = wait([attempt], timeout=4)
        first.resume()
    assert finished


@pytest.mark.xfail(
    reason="no shard knows which owner waits for which", raises=AssertionError, strict=True
)
def test_lock_deadlock_is_detected(mounted_directories: Directories) -> None:
    first, second = map(open_lock_file, mounted_directories)
    with first, second, ThreadPoolExecutor() as executor:
        for offset, file in enumerate((first, second)):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
        attempts = [
            executor.submit(fcntl.lockf, file, fcntl.LOCK_EX, 1, offset)
            for offset, file in enumerate((second, first))
        ]
        finished, _ = wait(attempts, timeout=3, return_when=FIRST_COMPLETED)
        for offset, file in enumerate((first, second)):
            fcntl.lockf(file, fcntl.LOCK_UN, 1, offset)
    assert finished


# Not strict: two changes must fall between the answers of two partitions.
@pytest.mark.xfail(reason="the partitions are read at different times", strict=False)
def test_link_count_of_a_split_directory_is_atomic(cluster: Cluster) -> None:
    split_small_directories(cluster)
    with Client(cluster.config_path) as writer:
        for index in range(8 * SPLIT_ENTRY_COUNT):
            writer.symlink("target", f"link{index}")

        def is_split_after_a_request() -> bool:
            writer.symlink("target", "temporary")
            writer.unlink("temporary")
            return is_split(cluster, "/")

        wait_until(is_split_after_a_request, "the directory is split")
        command = [sys.executable, "-c", LINK_COUNT_SCRIPT, str(cluster.config_path)]
        writer.mkdir("0")
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as reader:
            try:
                for index in range(200):
                    time.sleep(0.01)
                    reader.send_signal(signal.SIGSTOP)
                    writer.rmdir(str(index))
                    writer.mkdir(str(index + 1))
                    reader.send_signal(signal.SIGCONT)
            finally:
                reader.kill()
            link_counts = set(reader.communicate()[0].split())
    assert b"3" in link_counts
    assert link_counts <= {b"2", b"3"}
