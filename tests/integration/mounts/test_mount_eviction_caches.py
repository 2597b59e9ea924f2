"""The kernel's cached sizes, pages and ACLs from before an eviction give no wrong answer."""

import errno
import fcntl
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from threading import Barrier
from typing import Any

import pytest

from harness import Cluster, Mount, wait_until
from harness.acl import ACCESS_ACL, encode_user_acl
from harness.delayed_replies import delay_reply, requires_reply_delays
from harness.kernel import requires_shared_mappings
from harness.waiting import DEFAULT_TIMEOUT_S
from mounts.test_mount_delayed_threads import BLOCKED_CALL_DURATION_S, pause_mount, pause_servers
from mounts.test_mount_eviction import evict_mount, get_errno, start_mapper

CONTENT = b"content"
THREAD_COUNT = 4
EVICTION_COUNT = 8
CACHED_FILE_SIZE = 256 << 20  # Prolongs the drop of its pages.
CONTENTION_DURATION_S = 1.5  # After a change, a shard grants no caching for less than this.
LIMITED_APPEND_SCRIPT = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, 1 << 40))
try:
    os.write(1, b"x")
except OSError as error:
    sys.exit(error.errno)
"""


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


@pytest.mark.parametrize("offset", [CACHED_FILE_SIZE - 1, CACHED_FILE_SIZE])
def test_change_waits_until_an_evicted_mount_has_dropped_its_cache(
    cluster: Cluster, offset: int
) -> None:
    first, second = cluster.mount(), cluster.mount()
    with (
        open(first / "file", "wb", 0) as writer,
        open(second / "file", "rb", 0) as reader,
        open(os.devnull, "wb") as sink,
        open(os.memfd_create("copy"), "r+b", 0) as copy,
    ):
        writer.truncate(CACHED_FILE_SIZE)
        assert os.sendfile(sink.fileno(), reader.fileno(), 0, CACHED_FILE_SIZE) == CACHED_FILE_SIZE
        instance_ids = wait_until(lambda: cluster.list_instance_ids(second.path), "it is listed")
        cluster.run("client", "evict", *instance_ids)
        os.pwrite(writer.fileno(), b"x", offset)
        error = get_errno(lambda: os.sendfile(copy.fileno(), reader.fileno(), offset, 1))
        assert error == errno.EIO or os.pread(copy.fileno(), 1, 0) == b"x"


def evict_with_updated_kernel(cluster: Cluster, mount: Mount) -> None:
    """Return once another client's change has waited for the evicted instance."""
    evict_mount(cluster, mount)
    with open(cluster.mount() / "file", "ab") as file:
        file.write(CONTENT)


def test_evicted_append_gives_eio_under_a_file_size_limit(cluster: Cluster) -> None:
    mount = cluster.mount()
    with open(mount / "file", "ab", 0) as file:
        file.write(CONTENT)
        evict_with_updated_kernel(cluster, mount)
        assert os.access(f"/proc/self/fd/{file.fileno()}", os.W_OK)
        process = subprocess.run([sys.executable, "-c", LIMITED_APPEND_SCRIPT], stdout=file)
        assert process.returncode == errno.EIO
        with open(f"/proc/self/fd/{file.fileno()}", "ab", 0) as reopened:
            reopened.write(b"y")
            assert reopened.tell() == 2 * len(CONTENT) + 1
    assert (mount / "file").read_bytes() == 2 * CONTENT + b"y"


def test_eviction_ends_the_cached_acl_of_a_closed_file(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    old_acl, new_acl = encode_user_acl([1000], 6), encode_user_acl([1001], 6)
    (first / "file").touch()
    os.setxattr(first / "file", ACCESS_ACL, old_acl)
    with ExitStack() as stack:
        descriptor = os.open(second / "file", os.O_PATH)
        stack.callback(os.close, descriptor)
        path = f"/proc/self/fd/{descriptor}"
        time.sleep(CONTENTION_DURATION_S)
        assert os.getxattr(path, ACCESS_ACL) == os.getxattr(path, ACCESS_ACL) == old_acl
        evict_mount(cluster, second)
        os.setxattr(first / "file", ACCESS_ACL, new_acl)
        assert os.getxattr(path, ACCESS_ACL) == new_acl


@pytest.mark.parametrize("eviction_count", [1, 2])
def test_open_beside_evictions_gives_no_estale(cluster: Cluster, eviction_count: int) -> None:
    """A lease holds each attempt of the open between its lookup and its request."""

    def acquire_lease() -> int:
        descriptor = os.open(mount / "file", os.O_RDONLY)
        stack.callback(os.close, descriptor)
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)  # Ignored by default.
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        return descriptor

    mount = cluster.mount()
    (cluster.mount() / "file").write_bytes(CONTENT)
    with ThreadPoolExecutor(1) as executor, ExitStack() as stack:
        lease = acquire_lease()
        opening = executor.submit(get_errno, lambda: os.close(os.open(mount / "file", os.O_WRONLY)))
        for index in range(eviction_count):
            wait_until(
                lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) == fcntl.F_UNLCK, "the open waits"
            )
            evict_mount(cluster, mount)
            previous_lease, lease = lease, acquire_lease()
            if index == eviction_count - 1:
                fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_UNLCK)
            fcntl.fcntl(previous_lease, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        assert opening.result() == (None if eviction_count == 1 else errno.EIO)
        assert executor.submit((mount / "file").read_bytes).result() == CONTENT


@pytest.mark.parametrize("call", ["lseek", "sendfile"])
def test_evicted_call_does_not_wait_for_the_next_instance(cluster: Cluster, call: str) -> None:
    """The call holds a lock that the eviction's confirmation needs."""

    def run_call() -> None:
        while True:
            if call == "lseek":
                os.lseek(reader.fileno(), 0, os.SEEK_END)
            else:
                os.sendfile(sink.fileno(), reader.fileno(), 0, 1)

    first, second = cluster.mount(), cluster.mount()
    with (
        open(first / "file", "ab", 0) as writer,
        open(second / "file", "rb", 0) as reader,
        open(os.devnull, "wb") as sink,
        ThreadPoolExecutor(1) as executor,
    ):
        instance_ids = wait_until(lambda: cluster.list_instance_ids(second.path), "it is listed")
        writer.write(CONTENT)
        with pause_servers(cluster, "metadata"):
            result = executor.submit(get_errno, run_call)
            wait([result], BLOCKED_CALL_DURATION_S)
            cluster.run("client", "evict", *instance_ids)
            assert result.result(DEFAULT_TIMEOUT_S) == errno.EIO


@requires_shared_mappings
def test_stopped_mount_serves_no_page_after_its_eviction(cluster: Cluster) -> None:
    """A load that waits for the stopped mount locks an earlier page."""
    first, second = cluster.mount(), cluster.mount()
    offset = 1 << 20
    (first / "file").write_bytes(bytes(offset) + b"old")
    with (
        start_mapper(second / "file", -signal.SIGBUS) as run_first_load,
        start_mapper(second / "file", -signal.SIGBUS) as run_second_load,
        open(second / "file", "rb") as file,
        open(os.memfd_create("copy"), "r+b") as target,
        open(first / "file", "r+b", 0) as writer,
        ThreadPoolExecutor() as executor,
    ):
        for run_statement in run_first_load, run_second_load:
            assert run_statement("mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)")
        assert run_second_load(f"mapping[{offset}]")
        os.sendfile(target.fileno(), file.fileno(), offset // 2, 3)
        with pause_mount(second):
            executor.submit(run_first_load, "mapping[0]")
            os.pwrite(writer.fileno(), b"new", offset)  # Waits for the eviction.
            calls: list[Future[Any]] = [
                executor.submit(run_second_load, f"mapping[{offset}]"),
                executor.submit(os.sendfile, target.fileno(), file.fileno(), offset // 2, 3),
            ]
            assert not wait(calls, BLOCKED_CALL_DURATION_S).done
