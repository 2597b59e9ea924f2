"""Fills and empties the data pool while recorded clients keep writing."""

import errno
import itertools
import os
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import epochfs
from checker.audit_checks import AuditChecker
from checker.faults import has_problem
from checker.history import CORRUPT_TOKEN, make_block, parse_blocks
from checker.judge import judge_history
from checker.recorder import Recorder
from checker.scenario import check_promises, enable_audit_trace, list_audit_paths
from harness import Cluster, wait_until

MOUNT_BLOCK_SIZE = 1_000_000  # Below the limit of an atomic write through a mount.
LIBRARY_BLOCK_SIZE = 40 << 20
RETRY_INTERVAL_S = 0.05


class BlockWriter:
    """Appends blocks to one file and overwrites its first, and tracks the expected content."""

    def __init__(self, name: str, client: Path | epochfs.Client) -> None:
        self.name = name
        self.block_size = MOUNT_BLOCK_SIZE if isinstance(client, Path) else LIBRARY_BLOCK_SIZE
        self.expected_tokens: list[str] = []
        self.outcome_counts: Counter[tuple[str, bool]] = Counter()  # By kind and success.
        flags = os.O_WRONLY | os.O_CREAT
        self._file = (
            open(os.open(client / name, flags), "wb", buffering=0)
            if isinstance(client, Path)
            else client.open_raw(name, flags)
        )

    def try_write(self, kind: str) -> bool:
        """Return False after ENOSPC. The file stays open, so later writes follow a cancel."""
        token = f"{self.name}-{self.outcome_counts.total()}"
        index = len(self.expected_tokens) if kind == "append" else 0
        self._file.seek(index * self.block_size)
        try:
            assert self._file.write(make_block(token, self.block_size)) == self.block_size
        except OSError as error:
            assert error.errno == errno.ENOSPC
            self.outcome_counts[kind, False] += 1
            return False
        self.expected_tokens[index:index + 1] = [token]
        self.outcome_counts[kind, True] += 1
        return True

    def write_until_full(self) -> None:
        kinds = itertools.cycle(["overwrite", "append", "append"])
        while not all(self.outcome_counts[kind, False] for kind in ("append", "overwrite")):
            self.try_write(next(kinds))

    def keep_pool_full(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0 if self.try_write("append") else RETRY_INTERVAL_S):
            pass

    def verify_content(self, mount_path: Path) -> None:
        content = (mount_path / self.name).read_bytes()
        assert parse_blocks(content, self.block_size) == self.expected_tokens

    def close(self) -> None:
        self._file.close()


def wait_until_empty(cluster: Cluster) -> None:
    def is_empty() -> bool:
        (pool,) = (pool for pool in cluster.get_status()["pools"] if pool["name"] == "data")
        return bool(not pool["full"] and pool["used_bytes"] == 0)

    wait_until(is_empty, "the data pool has used_bytes=0 and no full flag")


def run_fill_cycle(cluster: Cluster, mount_paths: list[Path], client: epochfs.Client) -> str:
    """Fill the pool, verify and delete everything on a new mount, and return a summary."""
    history_directory = cluster.log_directory / f"history-{os.urandom(4).hex()}"
    large_writers = [BlockWriter(f"large{index}", client) for index in range(2)]
    writers = large_writers + [
        BlockWriter(f"small{index}", path) for index, path in enumerate(mount_paths * 2)
    ]
    filler = BlockWriter("filler", mount_paths[0])
    stop_event = threading.Event()
    with (
        Recorder(cluster.config_path, mount_paths, history_directory) as recorder,
        ThreadPoolExecutor(len(writers)) as executor,
        epochfs.Client(cluster.config_path) as reader,
        reader.open_raw("large0", os.O_RDONLY) as contended_file,
    ):
        assert large_writers[0].try_write("append"), "an empty pool refused a write"
        futures = [executor.submit(writer.write_until_full) for writer in writers]
        while not all(future.done() for future in futures):
            first_block = contended_file.pread(LIBRARY_BLOCK_SIZE, 0)
            assert CORRUPT_TOKEN not in parse_blocks(first_block, LIBRARY_BLOCK_SIZE)
        futures.append(executor.submit(filler.keep_pool_full, stop_event))
        try:
            wait_until(cluster.is_data_pool_full, "the data pool is flagged full")
            recorder.wait_for_progress()
            new_mount = cluster.mount()
            recorder.finish_recording(new_mount.path)
            for writer in writers:
                writer.verify_content(new_mount.path)
            wait_until(cluster.is_data_pool_full, "the data pool is flagged full")
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    filler.verify_content(new_mount.path)
    for path in [path for path in new_mount.path.rglob("*") if path.is_file()]:
        path.unlink()
    new_mount.unmount()
    for writer in (*writers, filler):
        writer.close()
    report = judge_history(history_directory, audit_paths=[], may_fill_pool=True)
    assert report.violations == []
    outcome_counts = large_writers[0].outcome_counts + large_writers[1].outcome_counts
    return f"40 MiB writes: {dict(outcome_counts)}, recorded errors: {report.error_counts}"


@pytest.mark.parametrize(
    ("limit", "quota", "cycle_count"),
    [
        ("node", "64MiB", 1),
        *(
            pytest.param(limit, quota, 20, marks=pytest.mark.long_scenario)
            for limit in ("node", "pool")
            for quota in ("64MiB", "128MiB")
        ),
    ],
)
def test_pool_fills_and_empties(
    unstarted_cluster: Cluster,
    limit: str,
    quota: str,
    cycle_count: int,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    cluster = unstarted_cluster
    enable_audit_trace(cluster, monkeypatch)
    if limit == "node":
        cluster.start_all("--storage-quota", quota)
    else:
        cluster.start_all()
        cluster.run("pool", "set-quota", "data", quota)
    mount_paths = [cluster.mount().path for _ in range(2)]
    with epochfs.Client(cluster.config_path) as client:
        for cycle in range(cycle_count):
            print(f"cycle={cycle}", run_fill_cycle(cluster, mount_paths, client))
            wait_until_empty(cluster)
    assert list(AuditChecker.from_files(list_audit_paths(cluster)).check_traces()) == []
    cluster.run("fsck")


@pytest.mark.long_scenario
def test_pool_fills_and_empties_while_servers_crash(cluster: Cluster) -> None:
    cluster.run("pool", "set-quota", "data", "128MiB")
    mount_paths = [cluster.mount().path for _ in range(2)]
    names = [node.name for node in cluster.list_nodes() if node.role != "etcd"]
    generator = random.Random(0)
    with epochfs.Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        for cycle in range(10):
            summary = executor.submit(run_fill_cycle, cluster, mount_paths, client)
            while not wait([summary], timeout=generator.uniform(0.2, 2)).done:
                cluster.restart_nodes(generator.choice(names))
                cluster.run("status", "--wait")
            print(f"cycle={cycle}", summary.result())
            wait_until_empty(cluster)
    cluster.wait_until_healthy()
    cluster.run("fsck")


@pytest.mark.long_scenario
def test_one_full_node_fails_no_write(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = unstarted_cluster
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all("--storage-quota", "1GiB")
    cluster.stop_all()
    cluster.config_path.write_text(cluster.config_path.read_text().replace('"1GiB"', '"32MiB"', 1))
    cluster.start_all()

    with check_promises(cluster) as scenario:
        writer = BlockWriter("filler", scenario.mounts[0].path)
        while not has_problem(cluster, "node_full"):
            assert all(writer.try_write("append") for _ in range(5))
        assert all(writer.try_write("append") for _ in range(100))
        scenario.recorder.wait_for_progress(operation_count=200)
        writer.close()
        writer.verify_content(scenario.mounts[1].path)
        (scenario.mounts[1] / writer.name).unlink()
