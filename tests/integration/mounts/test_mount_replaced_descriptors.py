"""A call finishes on its file, whatever another thread puts behind its descriptor meanwhile."""

import errno
import os
import select
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.kernel import is_in_request, requires_kernel_stacks
from harness.system_calls import libc
from harness.waiting import DEFAULT_TIMEOUT_S
from mounts.test_mount_delayed_threads import pause_mount

pytestmark = requires_kernel_stacks

MIB = 1 << 20
MNT_FORCE = 1


def start_request(
    stack: ExitStack, kernel_function: str, call: Callable[[], object]
) -> Future[object]:
    executor = stack.enter_context(ThreadPoolExecutor(1))
    thread_id = executor.submit(threading.get_native_id).result()
    result = executor.submit(call)
    wait_until(lambda: is_in_request(thread_id, kernel_function), f"{kernel_function} waits")
    return result


def write_beyond_quota(descriptor: int) -> None:
    with pytest.raises(OSError) as failure:
        os.write(descriptor, bytes(12 * MIB))
    assert failure.value.errno == errno.EDQUOT


def read_whole_file(descriptor: int) -> None:
    assert len(os.read(descriptor, 3 * MIB)) == 2 * MIB


@pytest.mark.parametrize("call", [write_beyond_quota, read_whole_file])
def test_call_survives_the_replacement_of_its_descriptor_by_a_locked_epoll_instance(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], call: Callable[[int], None]
) -> None:
    name = mounted_directories[0].name
    shared_cluster.run("quota", "set", name, "--bytes", 8 * MIB)
    mount = shared_cluster.mount()
    (mount / name / "file").write_bytes(bytes(2 * MIB))
    with ExitStack() as stack:
        file = stack.enter_context(open(mount / name / "file", "r+b", 0))
        polled_file = stack.enter_context(open(mount / name / "polled", "wb", 0))
        poller = stack.enter_context(select.epoll())
        poller.register(polled_file, select.EPOLLOUT)
        descriptor = file.fileno()
        with pause_mount(mount):
            result = start_request(stack, "fuse_direct_io", lambda: call(descriptor))
            events = start_request(stack, "fuse_file_poll", poller.poll)
            executor = stack.enter_context(ThreadPoolExecutor(1))
            replacement = executor.submit(os.dup2, poller.fileno(), descriptor, False)
            link = f"/proc/self/fd/{descriptor}"
            wait_until(lambda: "eventpoll" in os.readlink(link), "the descriptor is replaced")
        if wait([result], DEFAULT_TIMEOUT_S).not_done:
            libc.umount2(bytes(mount.path), MNT_FORCE)  # Nothing else ends a deadlock.
            pytest.fail("the mount does not answer")
        result.result()
        assert events.result() and replacement.result() == descriptor
    assert (mounted_directories[0] / "file").stat().st_size == 2 * MIB
