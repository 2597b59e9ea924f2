"""Open limits of locks and split directories. See journal/bugs/open-limits-of-shared-state.md."""

import fcntl
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness import Cluster
from locks.test_mount_lock_deadlocks import run_lock_cycle
from locks.test_mount_locks import open_lock_file


@pytest.mark.xfail(
    reason="the shard waits for the holder's answer or eviction", raises=AssertionError
)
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


@pytest.mark.xfail(reason="a shard knows only its own waits", raises=AssertionError)
def test_lock_deadlock_across_shards_is_detected(cluster: Cluster) -> None:
    roots = [cluster.mount().path, cluster.mount().path]
    names_by_shard: dict[int, str] = {}
    while len(names_by_shard) < 2:
        name = f"{Path(tempfile.mkdtemp(dir=roots[0])).name}/lock"
        (roots[0] / name).touch()
        names_by_shard[cluster.run_json("info", name)["shard"]] = name
    assert run_lock_cycle(roots, list(names_by_shard.values()), fcntl.F_SETLKW, timeout_s=3)
