"""Open differences of a mount from a local file system."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

Directories = tuple[Path, Path]
THREAD_COUNT = 800


# Not strict: on a loaded machine, the threads may not overload the mount.
@pytest.mark.xfail(
    reason="an overloading process's lowest thread ids go first",
    raises=AssertionError,
    strict=False,
)
def test_threads_of_an_overloading_process_get_similar_shares(
    mounted_directories: Directories,
) -> None:
    """See journal/bugs/load-steps-and-thread-shares.md."""
    barrier = threading.Barrier(THREAD_COUNT, timeout=60)

    def count_writes(index: int) -> int:
        barrier.wait()
        deadline, count = time.monotonic() + 5, 0
        while time.monotonic() < deadline:
            os.pwrite(descriptors[index % len(descriptors)], b"x", 0)
            count += 1
        return count

    paths = [mounted_directories[0] / str(index) for index in range(50)]
    descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
    try:
        for descriptor in descriptors:
            os.write(descriptor, b"x")
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            counts = list(executor.map(count_writes, range(THREAD_COUNT)))
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
    assert max(counts) < 10 * min(counts)
