"""Directories that are split over shards, through mounts and `feed index`."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.scenario import check_promises, enable_audit_trace
from epochfs import Client
from feed.test_feed_index import assert_index_matches
from harness import Cluster, wait_until

SPLIT_ENTRY_COUNT = 16
SPLIT_STEPS = ("revoked", "beginning", "begun", "moving", "moved", "receiving", "delivered")


@pytest.fixture
def cluster(unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    enable_audit_trace(unstarted_cluster, monkeypatch)
    unstarted_cluster.start_all()
    return unstarted_cluster


def split_small_directories(cluster: Cluster, crash_point: str = "") -> None:
    """Restart the metadata servers with a low threshold, and all but one with `crash_point`."""
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(f"directory_split_entries = {SPLIT_ENTRY_COUNT}\n{config}")
    *names, last_name = cluster.list_node_names("metadata")
    cluster.restart_nodes(*names, environment={"EPOCHFS_CRASH_POINT": crash_point})
    cluster.restart_nodes(last_name)


def is_split(cluster: Cluster, path: str) -> bool:
    return bool(cluster.run_json("info", path)["split_count"])


def test_split_directory_behaves_like_any_other(cluster: Cluster) -> None:
    split_small_directories(cluster)
    roots = cluster.mount().path, cluster.mount().path
    first, second = (root / "large" for root in roots)
    database_path = cluster.directory / "index.sqlite"
    assert_index_matches(cluster, roots[0], database_path, "indexer")  # It lags from now on.
    first.mkdir()
    names = [str(index) for index in range(20 * SPLIT_ENTRY_COUNT)]

    def create_entry(name: str) -> None:
        temporary_path = first / f"tmp{name}"
        if int(name) % 4 == 0:
            temporary_path.mkdir()
        else:
            temporary_path.touch()
        temporary_path.rename(first / name)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_entry, names[::2]))
        order = os.listdir(second)
        wait_until(lambda: is_split(cluster, "large"), "the directory is split")
        assert os.listdir(second) == order
        list(executor.map(create_entry, names[1::2]))

    assert sorted(os.listdir(second)) == sorted(names)
    assert second.stat().st_nlink == 2 + len(names) // 4
    for name in names:
        with pytest.raises(FileExistsError):
            (second / name).touch(exist_ok=False)
    assert_index_matches(cluster, cluster.mount().path, database_path, "indexer")
    os.utime(first, ns=(1, 2))
    first.chmod(0o750)
    assert first.stat().st_mtime_ns == 2
    root = cluster.mount().path
    assert_index_matches(cluster, root, database_path, "indexer")
    assert_index_matches(cluster, root, cluster.directory / "scanned.sqlite", "scanner")
    cluster.run("fsck")

    for name in names:
        with pytest.raises(OSError, match=os.strerror(errno.ENOTEMPTY)):
            first.rmdir()
        (os.rmdir if int(name) % 4 == 0 else os.unlink)(first / name)
        assert not (second / name).exists()
    second.rmdir()
    assert_index_matches(cluster, cluster.mount().path, database_path, "indexer")
    cluster.run("fsck")


@pytest.mark.long_scenario
@pytest.mark.parametrize("step", SPLIT_STEPS)
def test_crash_in_split(cluster: Cluster, step: str) -> None:
    with check_promises(cluster) as scenario:
        split_small_directories(cluster, f"split.{step}")
        wait_until(
            lambda: any(node.pid is None for node in cluster.list_nodes("metadata")),
            f"a metadata server has crashed at split.{step}",
        )
        scenario.recorder.feed.kill_readers()
        names = cluster.list_node_names("metadata")[:-1]
        cluster.run("cluster", "stop", cluster.directory, *names)
        cluster.start_nodes(*names)
        scenario.recorder.wait_for_progress(operation_count=1000)


@pytest.mark.long_scenario
@pytest.mark.parametrize("trial", range(8))
def test_receiver_crashes_before_it_creates_the_partition(cluster: Cluster, trial: int) -> None:
    """In about a third of the trials, the first batch reaches its successor before the decision."""
    names = {f"{trial}-{index}" for index in range(SPLIT_ENTRY_COUNT + 4)}
    with Client(cluster.config_path) as client:
        for name in names:
            client.symlink("target", name)
    split_small_directories(cluster, "transaction.committing")
    with Client(cluster.config_path) as client:

        def is_split_after_a_request() -> bool:
            client.symlink("target", "temporary")
            client.unlink("temporary")
            return is_split(cluster, "/")

        wait_until(is_split_after_a_request, "the directory is split")
        cluster.run("fsck")
        assert set(client.listdir("/")) == names
