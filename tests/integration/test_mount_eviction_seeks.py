"""A SEEK_END that overlaps an eviction gives the file's size or EIO."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from threading import Barrier

import pytest

from harness import Cluster
from harness.delayed_replies import delay_reply, requires_reply_delays
from harness.waiting import DEFAULT_TIMEOUT_S
from test_mount_delayed_threads import BLOCKED_CALL_DURATION_S, pause_mount
from test_mount_eviction import evict_mount

CONTENT = b"content"
THREAD_COUNT = 4
EVICTION_COUNT = 8


def test_seeks_during_an_eviction_give_the_size_or_eio(cluster: Cluster) -> None:
    def seek_until_evicted(descriptor: int) -> None:
        barrier.wait()
        with pytest.raises(OSError) as error:
            while True:
                assert os.lseek(descriptor, 0, os.SEEK_END) == len(CONTENT)
        assert error.value.errno == errno.EIO

    mount = cluster.mount()
    paths = [mount / f"file-{index}" for index in range(THREAD_COUNT)]
    barrier = Barrier(THREAD_COUNT + 1, timeout=DEFAULT_TIMEOUT_S)
    for path in paths:
        path.write_bytes(CONTENT)
    for _ in range(EVICTION_COUNT):
        with ThreadPoolExecutor(THREAD_COUNT) as executor, ExitStack() as stack:
            files = [stack.enter_context(open(path, "rb", 0)) for path in paths]
            seeks = [executor.submit(seek_until_evicted, file.fileno()) for file in files]
            barrier.wait()
            evict_mount(cluster, mount)
            for seek in seeks:
                seek.result(DEFAULT_TIMEOUT_S)


@requires_reply_delays
@pytest.mark.parametrize("should_check_access", [False, True])
def test_eviction_does_not_change_the_size_of_an_answered_seek(
    cluster: Cluster, should_check_access: bool
) -> None:
    def seek_to_end() -> int:
        return os.lseek(file.fileno(), 0, os.SEEK_END)

    def evict_and_check_access() -> None:
        evict_mount(cluster, mount)
        if should_check_access:
            assert os.access(f"/proc/self/fd/{file.fileno()}", os.R_OK)

    mount = cluster.mount()
    (mount / "file").write_bytes(CONTENT)
    with open(mount / "file", "rb", 0) as file, ThreadPoolExecutor(1) as executor:
        with delay_reply(seek_to_end, "fuse_file_llseek", pause_mount(mount)) as seek:
            eviction = executor.submit(evict_and_check_access)
            wait([eviction], 2 * BLOCKED_CALL_DURATION_S)
        eviction.result()
        assert seek.result() == len(CONTENT)
