"""Mounts that truncate one mapped file do not wait for each other until a timeout."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.kernel import requires_shared_mappings
from mounts.test_mount_eviction import start_mapper

RACE_DURATION_S = 10
MAX_CALL_DURATION_S = 1


@requires_shared_mappings
@pytest.mark.long_scenario  # It measures durations, so it needs an idle machine.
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
