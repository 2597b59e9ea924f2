"""Fills and empties the data pool while recorded clients keep writing."""

import errno
import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checker.file_workload import write_block
from checker.history import parse_blocks
from checker.judge import judge_history
from checker.recorder import Recorder
from harness import Cluster, wait_until

BLOCK_SIZE = 1_000_000  # Below the limit of an atomic write through a mount.
WRITER_COUNT = 6
CYCLE_COUNT = 20


def write_until_full(path: Path) -> list[str]:
    """Append and overwrite until each has returned ENOSPC. Return the expected tokens."""
    expected_tokens: list[str] = []
    refused_flags: set[int] = set()
    flag_cycle = itertools.cycle([os.O_APPEND] * 7 + [0])
    tokens = (f"{path.name}-{index}" for index in itertools.count())
    while len(refused_flags) < 2:
        flags, token = next(flag_cycle), next(tokens)
        try:
            write_block(path, os.O_CREAT | flags, token, BLOCK_SIZE)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            refused_flags.add(flags)
            continue
        if flags == os.O_APPEND:
            expected_tokens.append(token)
        else:
            expected_tokens[:1] = [token]
    return expected_tokens


def is_data_pool_full(cluster: Cluster) -> bool:
    return any(pool["full"] for pool in cluster.get_status()["pools"] if pool["name"] == "data")


@pytest.mark.long_scenario
@pytest.mark.parametrize("quota", ["64MiB", "128MiB"])
def test_pool_fills_and_empties(unstarted_cluster: Cluster, quota: str) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-quota", quota)
    mount_paths = [cluster.mount().path for _ in range(2)]
    for cycle in range(CYCLE_COUNT):
        history_directory = cluster.log_directory / f"history-{cycle}"
        paths = [mount_paths[index % 2] / f"{cycle}-{index}" for index in range(WRITER_COUNT)]
        with Recorder(cluster.config_path, mount_paths, history_directory) as recorder:
            with ThreadPoolExecutor(WRITER_COUNT) as executor:
                expected_tokens = list(executor.map(write_until_full, paths))
            new_mount = cluster.mount()
            recorder.finish_recording(new_mount.path)
        assert any(expected_tokens), f"no write succeeded in cycle={cycle}"
        for path, tokens in zip(paths, expected_tokens):
            assert parse_blocks((new_mount / path.name).read_bytes(), BLOCK_SIZE) == tokens
        assert judge_history(history_directory, audit_paths=[]).violations == []
        block_count = sum(map(len, expected_tokens))
        print(f"cycle={cycle} block_count={block_count} full={is_data_pool_full(cluster)}")
        for path in list(new_mount.path.rglob("*")):
            if path.is_file():
                path.unlink()
        new_mount.unmount()
        wait_until(lambda: not is_data_pool_full(cluster), "the data pool's full flag is cleared")
