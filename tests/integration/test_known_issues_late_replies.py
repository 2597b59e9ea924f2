"""Open bugs of replies that the kernel applies late. Each test asserts the correct behavior.

See journal/zeroing-after-the-reply.md and journal/starved-and-unknown-callers.md.
"""

import mmap
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.delayed_replies import delay_reply, requires_reply_delays
from harness.kernel import requires_shared_mappings
from harness.mount import WITHOUT_PTRACE
from harness.system_calls import get_cached_size, punch_hole
from test_known_issues_kernel_caches import RACE_DURATION_S
from test_mount_delayed_threads import BLOCKED_CALL_DURATION_S, change_during_copy, pause_mount
from test_mount_eviction import start_mapper
from test_quotas import MIB

MAX_CALL_DURATION_S = 1


@requires_reply_delays
@requires_shared_mappings
@pytest.mark.xfail(reason="the hole punch proceeds without a page grant", strict=False)
def test_hole_punch_near_a_quota_zeroes_no_remote_write(cluster: Cluster) -> None:
    first, second, paused = cluster.mount(), cluster.mount(), cluster.mount()
    (second / "filler").write_bytes(bytes(8 * MIB))
    (second / "file").write_bytes(b"old")
    cluster.run("quota", "set", "/", "--bytes", "8MiB")
    with (
        start_mapper(first / "file", 0) as run_statement,
        open(os.open(first / "file", os.O_WRONLY), "wb") as file,
        open(os.open(second / "file", os.O_WRONLY), "wb") as remote_file,
        open(paused / "file", "rb"),  # The reply waits for the update of its kernel.
        ThreadPoolExecutor() as executor,
    ):
        file.truncate(mmap.PAGESIZE)  # Only the page grant of a sparse file needs a reservation.
        assert run_statement("mapping = mmap.mmap(descriptor, 0)")
        with delay_reply(lambda: punch_hole(file.fileno(), 1, 2), "fallocate", pause_mount(paused)):
            os.truncate(second / "filler", 0)
            write = executor.submit(os.pwrite, remote_file.fileno(), b"w", 1)
            wait([write], BLOCKED_CALL_DURATION_S)
            store = executor.submit(run_statement, "mapping[:1] = b's'")
            wait([store], BLOCKED_CALL_DURATION_S)
        assert write.result() and store.result() and run_statement("mapping.flush()")
    assert (second / "file").read_bytes()[:3] == b"sw\0"


@pytest.mark.xfail(reason="the refresh follows the copy's return", strict=False)
def test_copy_returns_with_the_size_of_an_overlapping_truncation(cluster: Cluster) -> None:
    assert change_during_copy(cluster, size=5, uid=0) == 5


@pytest.mark.xfail(reason="no path or descriptor leads the mount to the file", strict=False)
def test_truncation_reaches_a_detached_mount_without_ptrace_access(cluster: Cluster) -> None:
    mount, path = cluster.mount(command_prefix=WITHOUT_PTRACE), cluster.mount() / "file"
    path.write_bytes(b"old")
    with open(mount / "file", "rb") as file:
        subprocess.run(["fusermount3", "-uz", mount.path], check=True)
        os.truncate(path, 1)
        assert get_cached_size(file.fileno()) == 1


@requires_shared_mappings
@pytest.mark.xfail(reason="the mounts wait for each other until a timeout", strict=False)
def test_mounts_that_truncate_and_store_do_not_stall(cluster: Cluster) -> None:
    def measure_max_duration(index: int) -> float:
        max_duration_s = 0.0
        while (start_time := time.monotonic()) < deadline:
            assert mappers[index](
                "os.ftruncate(descriptor, random.randrange(1, 30_000)); mapping[0] = 1"
            )
            max_duration_s = max(max_duration_s, time.monotonic() - start_time)
        return max_duration_s

    paths = [cluster.mount() / "file", cluster.mount() / "file"] * 2
    paths[0].write_bytes(b"old")
    with ExitStack() as stack, ThreadPoolExecutor(len(paths)) as executor:
        mappers = [stack.enter_context(start_mapper(path, 0)) for path in paths]
        for run_statement in mappers:
            assert run_statement("import random; mapping = mmap.mmap(descriptor, 1)")
        deadline = time.monotonic() + RACE_DURATION_S
        assert max(executor.map(measure_max_duration, range(len(paths)))) < MAX_CALL_DURATION_S
