"""Open bugs of replies that the kernel applies late. Each test asserts the correct behavior.

See journal/bugs/zeroing-after-the-reply.md and journal/bugs/starved-and-unknown-callers.md.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.kernel import requires_shared_mappings
from harness.mount import WITHOUT_PTRACE
from harness.system_calls import get_cached_size
from mounts.test_known_issues_kernel_caches import RACE_DURATION_S
from mounts.test_mount_delayed_threads import change_during_copy
from mounts.test_mount_eviction import start_mapper

MAX_CALL_DURATION_S = 1


@pytest.mark.xfail(reason="the refresh follows the copy's return", strict=False)
def test_copy_returns_with_the_size_of_an_overlapping_truncation(cluster: Cluster) -> None:
    assert change_during_copy(cluster, size=5, uid=0) == 5


@pytest.mark.xfail(reason="no path or descriptor leads the mount to the file", strict=False)
def test_truncation_reaches_a_detached_mount_without_ptrace_access(cluster: Cluster) -> None:
    mount, path = cluster.mount("-o", "ro", command_prefix=WITHOUT_PTRACE), cluster.mount() / "file"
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
