"""Open wrong answers and waits of a mount's calls. Each test asserts the correct behavior."""

import mmap
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress

import pytest

from harness import Cluster, wait_until
from test_mount_delayed_threads import pause_mount
from test_mount_large_writes import MIB, UNCOPIED_SIZE, Directories
from test_mount_open_files import check_changes_beside_page_reads

USER_ID = 1000
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing privileges requires root")


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=False)


@mark_known_issue("the kernel checks its cached owner")
@pytest.mark.parametrize("is_removed", [False, True], ids=["before_the_rejoin", "removed"])
def test_new_owner_can_change_the_mode_after_an_eviction(
    cluster: Cluster, is_removed: bool
) -> None:
    """See journal/owner-of-an-open-directory.md."""
    first, second = cluster.mount(), cluster.mount()
    (first / "directory").mkdir()
    with ExitStack() as stack:
        descriptor = os.open(second / "directory", os.O_RDONLY)
        stack.callback(os.close, descriptor)
        script = f"import os; os.seteuid({USER_ID}); input(); os.fchmod({descriptor}, 0o700)"
        command = [sys.executable, "-c", script]
        caller = stack.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[descriptor])
        )
        wait_until(lambda: cluster.list_instance_ids(second.path), "the client is listed")
        instance_ids = cluster.list_instance_ids(second.path)
        with pause_mount(second):
            cluster.run("client", "evict", *instance_ids)
            os.chown(first / "directory", USER_ID, -1)
            if is_removed:
                (first / "directory").rmdir()
            else:
                with suppress(subprocess.TimeoutExpired):  # A request would wait for the mount.
                    caller.communicate(b"\n", timeout=2)
        if is_removed:
            (second / "file").touch()  # Waits until the mount has rejoined.
            caller.communicate(b"\n", timeout=60)
        assert caller.wait(60) == 0


# On a stalled machine, the paused mount can be evicted, which fails its calls too.
@pytest.mark.xfail(reason="the writer keeps its stream while it loads its buffer", strict=False)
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


@mark_known_issue("a writer's mount does not wait for its earlier refreshes")
def test_append_after_a_truncation_is_not_zeroed_on_a_writers_mount(
    mounted_directories: Directories,
) -> None:
    """See journal/zeros-after-a-truncation-and-an-append.md."""
    with open(mounted_directories[1] / "file", "wb"):
        check_changes_beside_page_reads(mounted_directories, change_count=600)
