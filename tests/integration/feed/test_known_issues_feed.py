"""Open limits of the change feed. See journal/bugs/feed-open-limits.md."""

import os
import time

import pytest

from epochfs import Client
from feed.test_feed_closes import list_closes
from feed.test_stopped_consumers import SpaceFiller
from harness import Cluster, wait_until
from harness.system_calls import check_result, libc
from harness.waiting import DEFAULT_TIMEOUT_S

MNT_FORCE, MNT_DETACH = 1, 2


@pytest.mark.xfail(reason="a backlog that fills the feed pool gives ENOSPC", raises=AssertionError)
def test_stopped_consumer_blocks_no_rename(cluster: Cluster) -> None:
    cluster.run("feed", "register", "stopped")
    cluster.run("pool", "set-quota", "feed", "64KiB")
    with Client(cluster.config_path) as client:
        filler = SpaceFiller(client, "/directory")
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        while time.monotonic() < deadline:
            assert filler.try_rename()


@pytest.mark.xfail(reason="no flush says whether it is the last one", raises=AssertionError)
def test_writer_that_ends_directly_after_a_forced_unmount_is_evicted(cluster: Cluster) -> None:
    cluster.run("feed", "register", "closes")
    mount = cluster.mount()
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
    os.close(os.dup(descriptor))
    mount.pause()
    try:
        # A child process would wait for the flush of its inherited descriptor.
        check_result(libc.umount2(bytes(mount.path), MNT_FORCE | MNT_DETACH))
        libc.close(descriptor)  # It fails with ENOTCONN.
    finally:
        mount.resume()
    assert wait_until(lambda: list_closes(cluster), "the file ends") == [("/file", "evicted", 0)]
