"""Open wrong answers and waits of a mount's calls. Each test asserts the correct behavior."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import Cluster
from mounts.test_mount_delayed_threads import pause_mount
from mounts.test_mount_large_writes import MIB, UNCOPIED_SIZE

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing privileges requires root")


# Not strict: on a loaded machine, the write may stall only after the last stat.
@pytest.mark.xfail(
    reason="the writer keeps its stream while it loads its buffer",
    raises=(AssertionError, OSError),  # The paused mount can be evicted, which fails its calls.
    strict=False,
)
def test_stat_does_not_wait_for_a_stalled_large_write(cluster: Cluster) -> None:
    """See journal/lazy-writes.md."""
    first, second, paused = cluster.mount(), cluster.mount(), cluster.mount()
    (paused / "source").write_bytes(b"x")
    with (
        open(paused / "source", "rb") as source,
        mmap.mmap(source.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
        open(first / "file", "wb", 0) as file,
        ThreadPoolExecutor() as executor,
        pause_mount(paused),  # The write stalls at the page of `mapping`.
    ):
        executor.submit(os.writev, file.fileno(), [bytes(8 * MIB), mapping, bytes(UNCOPIED_SIZE)])
        for _ in range(10):
            time.sleep(0.2)
            assert wait([executor.submit(os.stat, second / "file")], timeout=2).done
