"""Open limits of locks and split directories. See journal/open-limits-of-shared-state.md."""

import fcntl
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import pytest

from harness import Cluster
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
