"""Stopped feed consumers exhaust the space that a full data pool leaves."""

import errno
import itertools
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

import epochfs
from checker.faults import prepare_full_restart
from checker.judge import judge_history
from checker.recorder import Recorder
from checker.scenario import enable_audit_trace, list_audit_paths
from harness import Cluster, wait_until

THREAD_COUNT = 8
BLOCK = os.urandom(64 << 10)
EPOCH_INTERVAL_S = 0.25


def has_space_for(operation: Callable[[], object]) -> bool:
    try:
        operation()
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True


class SpaceFiller:
    """Appends to one file and renames another, in a directory of its own."""

    def __init__(self, client: epochfs.Client, directory: str) -> None:
        self.data_path = f"{directory}/data"
        self.names = [os.urandom(120).hex()]  # Each name that the renamed file has had.
        self._block_count = 0
        self._client = client
        self._directory = directory
        client.mkdir(directory)
        for path in (self.data_path, self.get_renamed_path()):
            client.open_raw(path, os.O_WRONLY | os.O_CREAT).close()

    def get_renamed_path(self) -> str:
        return f"{self._directory}/{self.names[-1]}"

    def write_until_refused(self) -> None:
        with self._client.open_raw(self.data_path, os.O_WRONLY | os.O_APPEND) as file:
            while has_space_for(lambda: file.write(BLOCK)):
                self._block_count += 1

    def try_rename(self) -> bool:
        name = os.urandom(120).hex()
        new_path = f"{self._directory}/{name}"
        if not has_space_for(lambda: self._client.rename(self.get_renamed_path(), new_path)):
            return False
        self.names.append(name)
        return True

    def rename_until_refused(self) -> None:
        while self.try_rename():
            pass

    def verify_files(self, reader: epochfs.Client) -> None:
        assert sorted(reader.listdir(self._directory)) == sorted(["data", self.names[-1]])
        with reader.open_raw(self.data_path, os.O_RDONLY) as file:
            assert file.readall() == BLOCK * self._block_count

    def verify_feed(self, new_names: list[str]) -> None:
        own_names = set(self.names)
        assert [name for name in new_names if name in own_names] == self.names[1:]


def exhaust_space(fillers: list[SpaceFiller]) -> None:
    for fill in (SpaceFiller.write_until_refused, SpaceFiller.rename_until_refused):
        executor = ThreadPoolExecutor(len(fillers))
        futures = [executor.submit(fill, filler) for filler in fillers]
        executor.shutdown(wait=False)
        wait_until(lambda: all(future.done() for future in futures), f"{fill.__name__} returns")
        for future in futures:
            future.result()


def verify_fillers(cluster: Cluster, fillers: list[SpaceFiller], consumer_name: str) -> None:
    records = cluster.read_feed(consumer_name)
    new_names = [record["new_name"] for record in records if record["type"] == "rename"]
    assert new_names, "no rename succeeded in the full data pool"
    with epochfs.Client(cluster.config_path) as reader:
        for filler in fillers:
            filler.verify_files(reader)
            filler.verify_feed(new_names)
    for shard, record in {record["shard"]: record["record"] for record in records}.items():
        cluster.run("feed", "ack", consumer_name, "--shard", shard, "--through", record)


@contextmanager
def churn_map(cluster: Cluster) -> Iterator[None]:
    """Commit an epoch every EPOCH_INTERVAL_S, by changing a quota that is never reached."""
    stop_event = threading.Event()

    def commit_epochs() -> None:
        for quota_bytes in itertools.count(1 << 40):
            cluster.run("pool", "set-quota", "data", quota_bytes)
            if stop_event.wait(EPOCH_INTERVAL_S):
                return

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(commit_epochs)
        try:
            yield
        finally:
            stop_event.set()
    future.result()


def test_remedies_work_after_a_restart_of_a_full_cluster(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-quota", "16MiB")
    for name in ("resumed", "abandoned"):
        cluster.run("feed", "register", name)
    client = epochfs.Client(cluster.config_path)
    fillers = [SpaceFiller(client, f"filler{index}") for index in range(THREAD_COUNT)]
    exhaust_space(fillers)
    prepare_full_restart(cluster).run()
    exhaust_space(fillers)
    verify_fillers(cluster, fillers, "resumed")
    client.unlink(fillers[1].get_renamed_path())
    cluster.run("feed", "deregister", "abandoned")
    wait_until(fillers[0].try_rename, "a rename succeeds")
    for filler in fillers:
        client.unlink(filler.data_path)
    wait_until(lambda: not cluster.is_data_pool_full(), "the data pool has space")
    client.close()


@pytest.mark.long_scenario
@pytest.mark.parametrize("quota", ["16MiB", "64MiB"])
def test_promises_with_map_churn_a_full_pool_and_three_stopped_consumers(
    unstarted_cluster: Cluster, quota: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    cluster = unstarted_cluster
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all("--storage-quota", quota)
    consumer_names = ("first", "second")  # The third is the recorder's.
    for name in consumer_names:
        cluster.run("feed", "register", name)
    client = epochfs.Client(cluster.config_path)
    fillers = [SpaceFiller(client, f"filler{index}") for index in range(8 * THREAD_COUNT)]
    mount_paths = [cluster.mount().path for _ in range(2)]
    history_directory = cluster.log_directory / "history"
    with Recorder(cluster.config_path, mount_paths, history_directory) as recorder:
        recorder.feed.pause_readers()
        with churn_map(cluster):
            recorder.wait_for_progress(operation_count=200)
            exhaust_space(fillers)
            recorder.wait_for_progress(operation_count=200)
        prepare_full_restart(cluster).run()
        with churn_map(cluster):
            exhaust_space(fillers)
            recorder.wait_for_progress(operation_count=200)
            for name in consumer_names:
                verify_fillers(cluster, fillers, name)
            for filler in fillers:
                client.unlink(filler.data_path)
            wait_until(lambda: not cluster.is_data_pool_full(), "the data pool has space")
            recorder.wait_for_progress(operation_count=200)
            recorder.finish_recording(cluster.mount().path)
    client.close()
    report = judge_history(history_directory, list_audit_paths(cluster), may_fill_feed=True)
    print(report, f"epoch={cluster.get_status()['epoch']}")
    assert report.violations == []
    assert report.error_counts["ENOSPC"] > 0
    cluster.wait_until_healthy()
    cluster.run("fsck")
