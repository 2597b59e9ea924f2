"""Open limits of locks and split directories. See journal/open-limits-of-shared-state.md."""

import fcntl
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from test_directory_split import SPLIT_ENTRY_COUNT, is_split, split_small_directories
from test_mount_locks import Directories, open_lock_file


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


@pytest.mark.xfail(reason="no shard knows which owner waits for which", strict=True)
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
    with Client(cluster.config_path) as writer, Client(cluster.config_path) as reader:
        for index in range(8 * SPLIT_ENTRY_COUNT):
            writer.symlink("target", f"link{index}")

        def is_split_after_a_request() -> bool:
            writer.symlink("target", "temporary")
            writer.unlink("temporary")
            return is_split(cluster, "/")

        wait_until(is_split_after_a_request, "the directory is split")
        deadline = time.monotonic() + 10

        def replace_subdirectories() -> None:
            while time.monotonic() < deadline:
                name = str(time.monotonic_ns())
                writer.mkdir(name)
                writer.rmdir(name)

        link_counts = set()
        with ThreadPoolExecutor() as executor:
            changes = executor.submit(replace_subdirectories)
            while not changes.done():
                link_counts.add(reader.stat("/").link_count)
            changes.result()
    assert link_counts <= {2, 3}
